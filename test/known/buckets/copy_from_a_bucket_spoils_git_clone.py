"""`hf cp` of small pictures from a bucket stores them as regular files, although *.jpg has filter=lfs. The repository can then not be cloned.

Each needs an exception in .gitattributes, which has room for 128 KiB of them. With --control the same folder comes by `hf upload`."""

import os

from rig import CONTROL, LEAST, Cluster, RigError, main

FOLDER = "thumbnails/" + "camera-front-left-rectified-and-undistorted/" * 8


def test(c):
    api = c.api()
    api.create_repo("admin/pictures", repo_type="dataset")
    folder = c.folder("pictures", {f"{FOLDER}{i:06}.jpg": b"\xff\xd8\0" + os.urandom(500) for i in range(400)})
    if CONTROL:
        c.hf("upload", "admin/pictures", folder, ".", "--repo-type=dataset")
    else:
        api.create_bucket("admin/raw")
        c.hf("sync", folder, "hf://buckets/admin/raw")
        copy = c.hf("cp", "hf://buckets/admin/raw/", "hf://datasets/admin/pictures/", check=False)
        if copy.returncode == 124:
            raise RigError("the copy timed out")
        if copy.returncode:
            return True, "the copy was refused: " + copy.out[-200:]
    url = c.endpoint.replace("//", f"//admin:{c.token}@") + "/datasets/admin/pictures"
    script = 'git lfs install --skip-repo --skip-smudge >/dev/null && git clone -q "$0" clone && git -C clone status --short'
    git = c.run(["sh", "-c", script, url], check=False, HOME=c.tmp)
    if git.returncode == 124:
        raise RigError("the clone timed out")
    large = len(list(api.list_lfs_files("admin/pictures", repo_type="dataset")))
    return (
        git.returncode == 0 and not git.stdout,
        f"{large} of 400 pictures are large files, and the clone exited {git.returncode}: {git.out.replace(FOLDER, '.../'):.400}",
    )


main(test, Cluster(*LEAST))
