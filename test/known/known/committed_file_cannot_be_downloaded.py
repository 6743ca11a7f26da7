"""A file whose commit succeeded must be downloadable by the stock client.

The file repeats one block of 8 KiB, so it has a term for each block. It is uploaded without Xet to a gateway with 1 GiB, and then
downloaded with Xet. With --control it has 20,000 blocks in place of 300,000, which take 2.5 GB of disk."""

import hashlib
import os

from rig import CONTROL, finish, run


def digest(path):
    with open(path, "rb") as f:
        return hashlib.file_digest(f, "sha256").hexdigest()


def test(c):
    block = os.urandom(8192 - 64) + b"%064d" % 2357  # these last bytes end a chunk
    path = c.folder("job", {"table.bin": b""}) + "/table.bin"
    with open(path, "wb") as f:
        f.writelines(block * 1000 for _ in range(20 if CONTROL else 300))
    want = digest(path)
    code, out = finish(c.hf("upload", "admin/run", path, "table.bin", HF_HUB_DISABLE_XET="1"), 110)
    if code != 0:
        if "413" in out or "400" in out:
            return [], "the upload was refused: " + out[-200:]
        raise RuntimeError(out)
    os.remove(path)
    code, out = finish(c.hf("download", "admin/run", "table.bin", "--local-dir", c.tmp + "/out"), 100)
    if code != 0 or digest(c.tmp + "/out/table.bin") != want:
        return [f"the commit succeeded, and hf download exited {code}: {out.splitlines()[-1][:140]}"], ""
    return [], "the file was committed and downloaded"


run(test)
