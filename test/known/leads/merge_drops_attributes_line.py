"""A merge succeeds without a line that the pull request's author wrote in .gitattributes, if it has the shape of the hub's own lines.

The author copies a rule that the hub added, for another pattern. Meanwhile main gets a large file, so the hub adds a rule there too.
Right: main has the line after the merge, or the merge gets 409. --control writes the line as `git lfs track` does.
"""

import rig

CODE = """
import os
repo = "admin/m"
api.create_repo(repo)
attributes = lambda: open(api.hf_hub_download(repo, ".gitattributes")).read()
api.upload_file(path_or_fileobj=os.urandom(2 << 20), path_in_repo="a.dat", repo_id=repo)
line = "*.jsonl filter=lfs diff=lfs merge=lfs -text" if %r else attributes().splitlines()[-1].replace(attributes().splitlines()[-1].split()[0], "*.jsonl")
pull = api.upload_file(path_or_fileobj=(attributes() + line + "\\n").encode(), path_in_repo=".gitattributes", repo_id=repo, create_pr=True)
api.upload_file(path_or_fileobj=os.urandom(2 << 20), path_in_repo="b.dat", repo_id=repo)
try:
    api.merge_pull_request(repo, pull.pr_num)
except Exception as e:
    print("refused")
else:
    print("kept" if line in attributes() else "dropped", repr(line))
"""


def scenario(c):
    c.setup()
    out = c.python(CODE % rig.CONTROL).stdout
    return not out.startswith("dropped"), "the merge: " + out


rig.main(scenario)
