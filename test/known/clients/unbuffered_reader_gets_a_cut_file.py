"""HfFileSystem opens a file with cache_type="none". Another process replaces it with a larger one, and the reader writes a log to the
repository and then copies the open file, 8 MiB at a time. It must get one whole version or a 412. --control opens it with the default cache."""

import os

from rig import CONTROL, Cluster, RigError, main


def test(c):
    for name, size in (("old", 300_000), ("new", 12_000_000)):
        with open(c.path(name), "wb") as f:
            f.write(os.urandom(size))
    c.hf("upload", "admin/m", c.path("old"), "w.bin")
    code = f"""
        import io, shutil, subprocess
        os.chdir({c.tmp!r})
        fs, copy = HfFileSystem(), io.BytesIO()
        f = fs.open("admin/m/w.bin", cache_type={"readahead" if CONTROL else "none"!r})
        subprocess.run([os.path.dirname(sys.executable) + "/hf", "upload", "admin/m", "new", "w.bin"], check=True, capture_output=True)
        fs.write_text("admin/m/log.txt", "started")
        shutil.copyfileobj(f, copy, 8 << 20)
        print(copy.tell(), copy.getvalue() in (open("old", "rb").read(), open("new", "rb").read()))"""
    r = c.python(code, check=False)
    if "412 Precondition Failed" in r.stderr:
        return True, "the read was refused"
    if r.returncode:
        raise RigError(r.stderr[-500:])
    size, whole = r.stdout.split()
    return whole == "True", f"the copy has {size} bytes, and the versions have 300000 and 12000000"


main(test, Cluster())
