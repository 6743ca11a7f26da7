"""A download by commit id must have that commit's bytes.

The Rust client has a.json in its cache, and asks whether that has changed. While the answer is on its way, a commit changes a.json, and
another process fetches b.json into the same cache. With --control there is no other process."""

from rig import CONTROL, Cluster, RigError, main
from rig_extras import proxy, rust

PUT = """
api.create_repo("m", exist_ok=True)
print(api.create_commit("admin/m", [CommitOperationAdd(p, sys.argv[1].encode()) for p in ("a.json", "b.json")], commit_message="Both").oid)
"""


def test():
    with Cluster() as c:
        commits = []

        def get(*args, **env):
            r = rust(c, "get", "admin/m", *args, home="server", **env)
            if r.returncode:
                raise RigError(r.stderr)
            return open(r.stdout.strip()).read()

        def after(method, _):
            if method == "HEAD" and not commits:
                commits.append(c.python(PUT, "new", check=True).stdout.split()[-1])
                if not CONTROL:
                    get("b.json")
            return True

        c.python(PUT, "old", check=True)
        get("a.json")
        get("a.json", endpoint=proxy(c.endpoint, after=after))
        by_id = get("a.json", commits[0])
        snapshot = rust(c, "snapshot", "admin/m", home="server").stdout.strip()
        got = [by_id, open(snapshot + "/a.json").read()]
        return got == ["new", "new"], f"a later download by the new commit's id has the {got[0]} a.json, and a snapshot of main the {got[1]} one"


main(test)
