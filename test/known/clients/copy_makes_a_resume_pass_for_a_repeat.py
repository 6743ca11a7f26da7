"""upload_large_folder goes back to a version from earlier that day, and is killed before it commits. Its user copies another version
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
            with open(os.path.join(folder, "w.bin"), "wb") as f:
                f.write(content)
            large_folder(c, repo, folder, "1.32", **how)

        begin(b"\0first")
        c.python(f"api.create_branch('{repo}', branch='side')", check=True)
        c.python(f"api.upload_file(repo_id='{repo}', revision='side', path_in_repo='w.bin', path_or_fileobj=b'\\0side')", check=True)
        begin(b"\0second")
        begin(b"\0first", kill="before")
        change = "CommitOperationAdd('w.bin', b'\\0side')" if CONTROL else "CommitOperationCopy('w.bin', 'w.bin', src_revision='side')"
        c.python(f"api.create_commit('{repo}', [{change}], commit_message='Take the side')", check=True)
        code = large_folder(c, repo, folder, "1.32")
        now = c.http(f"/{repo}/resolve/main/w.bin")[1]
        return now == b"\0first", f"the resumed call exits {code}, and main has {now[1:].decode()}"


if __name__ == "__main__":
    main(test)
