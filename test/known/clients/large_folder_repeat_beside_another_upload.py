"""upload_large_folder misses the answer to its commit. Its user begins another upload of one of the files and gives it up, and the file
is then replaced. The call sends the file again by itself, and that undoes the replacement. --control leaves out the unfinished upload."""

import os

from rig import CONTROL, Cluster, RigError, main
from rig.clients import large_folder
from rig.proxies import client_proxy


def test(c):
    repo, folder, lost = "admin/rows", c.path("folder"), []
    os.mkdir(folder)
    open(os.path.join(folder, "labels.txt"), "w").write("first")

    def after(method, path):
        if "/commit/" not in path or lost:
            return True
        lost.append(path)
        if not CONTROL:
            c.python(f"api.preupload_lfs_files('{repo}', [CommitOperationAdd('labels.txt', b'given up')])")
        c.python(f"api.upload_file(repo_id='{repo}', path_in_repo='labels.txt', path_or_fileobj=b'newer')")
        return False

    code = large_folder(c, repo, folder, "1.32", endpoint=client_proxy(c.endpoint, after=after))
    if not lost:
        raise RigError("no answer was lost")
    now = c.http(f"/{repo}/raw/main/labels.txt")[1].decode()
    return now == "newer", f"upload_large_folder exits {code}, and main has {now}"


main(test, Cluster())
