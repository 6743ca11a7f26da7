"""The hub leaves a repeated file out of a commit of upload_large_folder. The user wants the file, and does as the manual says: deletes
the folder's .cache and uploads again. That exits 0 and changes nothing. --control makes an unrelated commit before the last upload."""

import os
import shutil

from rig import CONTROL, Cluster, RigError, main
from rig_extras import large_folder


def scenario(c, release):
    repo, folder = "admin/rows-" + release, os.path.join(c.tmp, "folder" + release)
    os.mkdir(folder)
    for name in ("a.txt", "b.txt"):
        open(os.path.join(folder, name), "w").write(name)
    first = os.listdir(folder)[0]  # so that every run sends the files in one order
    large_folder(c, repo, folder, release, only=first, kill="after")
    c.python(f"api.delete_file('{first}', '{repo}')", check=True)
    large_folder(c, repo, folder, release)
    if c.http(f"/{repo}/raw/main/{first}")[0] != 404:
        raise RigError("the repeat was not left out")
    if CONTROL:
        c.python(f"api.upload_file(repo_id='{repo}', path_in_repo='other', path_or_fileobj=b'x')", check=True)
    shutil.rmtree(os.path.join(folder, ".cache"))
    code, status = large_folder(c, repo, folder, release), c.http(f"/{repo}/raw/main/{first}")[0]
    return code != 0 or status == 200, f"{release}: the fresh upload exits {code}, and {first} gets {status}"


def test():
    with Cluster() as c:
        results = [scenario(c, release) for release in ("1.32", "0.36")]
        return all(right for right, _ in results), "; ".join(sentence for _, sentence in results)


if __name__ == "__main__":
    main(test)
