"""A folder grows in steps, and `hf upload` (2.9 without Xet) is run after each. Only new files differ. No fault.
--control uploads only the new subfolder. Arguments: files in a step, steps, bytes in a file."""

import os
import shutil
import sys
import tempfile
import time

from rig import CONTROL, Cluster, main


def scenario(c, files=13000, steps=2, size=20, release="current"):
    repo, folder, out = f"admin/g{files}-{size}-{release}", tempfile.mkdtemp(dir=c.tmp), []
    for step in range(steps):
        os.mkdir(f"{folder}/{step}")
        for i in range(files):
            open(f"{folder}/{step}/{i}.json", "w").write(os.urandom(size // 2).hex())
        began = time.time()
        r = c.hf("upload", repo, *([f"{folder}/{step}", str(step)] if CONTROL else [folder, "."]), release=release, xet=False, timeout=300)
        out.append((r.returncode, round(time.time() - began)))
        if r.returncode:
            break
    shutil.rmtree(folder)
    return (
        r.returncode == 0,
        f"{release}, steps of {files} files of {size} bytes: (exit, seconds) {out} {r.stderr.strip()[-300:] if r.returncode else ''}",
    )


def test():
    with Cluster() as c:
        return scenario(c, *[int(a) for a in sys.argv[1:] if a.isdigit()])


if __name__ == "__main__":
    main(test)
