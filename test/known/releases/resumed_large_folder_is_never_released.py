"""An `upload_large_folder` that has ended must be released, also if it was stopped once and then run again with one file left out.

With --control the first run leaves that file out too."""

import os

from rig import CONTROL, SMALL, Cluster, RigError, main
from rig.clients import large_folder

WANTED = ["config.json", "model.bin"]


def test(c):
    c.api().create_repo("admin/m")
    folder = c.folder("out", {"config.json": b"{}", "model.bin": os.urandom(99999), "optimizer.pt": os.urandom(99999)})
    large_folder(c, "admin/m", folder, "1.32", only=WANTED if CONTROL else None, kill="before")
    for _ in range(2):  # The refusal says to run it again.
        if large_folder(c, "admin/m", folder, "1.32", only=WANTED) or c.api().list_repo_files("admin/m") != [".gitattributes", *WANTED]:
            raise RigError("the second run did not send its files")
    r = c.granary("release", "admin/m", "prod", "main", check=False)
    if r.returncode and "only a part" not in r.out:
        raise RigError(r.out)
    return r.returncode == 0, "the release of the whole upload said: " + r.out


main(test, Cluster(*SMALL))
