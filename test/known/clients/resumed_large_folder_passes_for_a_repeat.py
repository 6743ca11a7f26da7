"""upload_large_folder is killed before it commits. Its user uploads a copy of the folder, and the file is then deleted. The first job
is run again, exits 0, and the branch lacks the file. --control gives the copy other contents."""

import os

from rig import CONTROL, Cluster, main
from rig.clients import large_folder


def test(c):
    repo, first, copy = "admin/rows", c.path("first"), c.path("copy")
    for folder in (first, copy):
        os.mkdir(folder)
        open(os.path.join(folder, "labels.txt"), "w").write(folder if CONTROL else "same")
    large_folder(c, repo, first, "1.32", kill="before")
    large_folder(c, repo, copy, "1.32")
    c.python(f"api.delete_file('labels.txt', '{repo}')")
    code, status = large_folder(c, repo, first, "1.32"), c.http(f"/{repo}/raw/main/labels.txt")[0]
    return code != 0 or status == 200, f"the resumed upload exits {code}, and its file gets {status}"


main(test, Cluster())
