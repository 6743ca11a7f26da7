"""upload_large_folder goes back to a version of a small file from that day, and is killed before it commits. Its user copies another version
to that path from a branch, and then resumes the call, which must commit its file. --control uploads that version in place of the copy."""

import os
import shutil

from rig import CONTROL, Cluster, main
from rig_extras import large_folder


def test():
    with Cluster() as c:
        repo, folder = "admin/m", os.path.join(c.tmp, "folder")

        def begin(content, **how):
            shutil.rmtree(folder, ignore_errors=True)
            os.mkdir(folder)
            with open(os.path.join(folder, "w.txt"), "wb") as f:
                f.write(content)
            large_folder(c, repo, folder, "1.32", **how)

        begin(b"first")
        c.python(f"api.create_branch('{repo}', branch='side')", check=True)
        c.python(f"api.upload_file(repo_id='{repo}', revision='side', path_in_repo='w.txt', path_or_fileobj=b'side')", check=True)
        begin(b"second")
        begin(b"first", kill="before")
        change = "CommitOperationAdd('w.txt', b'side')" if CONTROL else "CommitOperationCopy('w.txt', 'w.txt', src_revision='side')"
        c.python(f"api.create_commit('{repo}', [{change}], commit_message='Take the side')", check=True)
        code = large_folder(c, repo, folder, "1.32")
        now = c.http(f"/{repo}/resolve/main/w.txt")[1]
        return now == b"first", f"the resumed call exits {code}, and main has {now.decode()}"


if __name__ == "__main__":
    main(test)
