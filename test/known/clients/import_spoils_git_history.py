"""A repository that git can clone must still be clonable once it has been imported.

The source's 40 shards are just under 1 MiB on main, and just over it at a tag of another branch. The import needs two commits to get from
the tag to main, and the first has main's .gitattributes beside the tag's large files. With --control there are 20 shards, which fit in one."""

import subprocess

from rig import CONTROL, GRANARY, Cluster, RigError, main

PUT = """
api.create_repo("m")
for branch, size in ("main", 500000), ("more", 550000):
    api.create_branch("admin/m", branch=branch, exist_ok=True)
    shards = [CommitOperationAdd(f"{n:02}.jsonl", os.urandom(size).hex().encode()) for n in range(int(sys.argv[1]))]
    api.create_commit("admin/m", shards, commit_message="Shards", revision=branch)
api.create_tag("admin/m", tag="v1", revision="more")
"""


def test():
    with Cluster() as c:

        def run(*command):
            env = c.env(GRANARY_SOURCE_TOKEN=c.token, GIT_LFS_SKIP_SMUDGE="1", GIT_TERMINAL_PROMPT="0")
            return subprocess.run(command, env=env, cwd=c.tmp, capture_output=True, text=True, timeout=100, check=False)

        def clone(repo):
            return run("git", "clone", "--single-branch", c.endpoint.replace("//", f"//me:{c.token}@") + "/" + repo, repo)

        c.python(PUT, "20" if CONTROL else "40", check=True)
        c.granary("org", "add", "lab")
        for step in clone("admin/m"), run(GRANARY, "import", "admin/m", "--from", c.endpoint, "--to", "lab/m"):
            if step.returncode:
                raise RigError(step.stderr)
        copy = clone("lab/m")
        if copy.returncode:
            return False, "the source can be cloned, and its copy cannot: " + copy.stderr[:300]
        return True, "the copy can be cloned"


main(test)
