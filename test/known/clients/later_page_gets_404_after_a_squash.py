"""A listing of main is told that its revision does not exist, if main gets a commit and a squash between two pages.

It should finish, or get an error that says to try again. --control makes only the commit."""

from rig import CONTROL, LEAST, Cluster, main


def test(c):
    api = c.api()
    repo = api.create_repo("admin/m").repo_id
    c.commit(repo, {"README.md": b"hello"})
    c.granary("push", repo, c.folder("rows", {f"{i:05}.txt": b"%d" % i for i in range(10_500)}))
    listing = iter(api.list_repo_tree(repo, revision="main"))
    next(listing)
    c.commit(repo, {"README.md": b"hello again"})
    if not CONTROL:
        api.super_squash_history(repo)
    try:
        return True, f"it listed {1 + len(list(listing))} files"
    except Exception as e:
        return e.response.status_code != 404, f"the listing raised {type(e).__name__} with {e.response.status_code}"


main(test, Cluster(*LEAST))
