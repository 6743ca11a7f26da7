"""A merge into a branch that has not moved must give it the files of the pull request, or be refused.

One pull request has new weights. A second starts from it, with parent_commit, and has their config. A reviewer downloads the second
and merges it. With --control the first is merged before."""

from rig import CONTROL, SMALL, Cluster, RigError, main


def test(c):
    def files(revision):
        answers = {name: c.get("admin/m", name, revision) for name in ("model.bin", "config.json")}
        if any(status != 200 for status, _ in answers.values()):
            raise RigError(f"{revision} could not be read: {answers}")
        return {name: body.decode() for name, (_, body) in answers.items()}

    api = c.api()
    api.create_repo("admin/m")
    c.commit("admin/m", {"model.bin": b"old", "config.json": b"old"})
    first = c.commit("admin/m", {"model.bin": b"new"}, create_pr=True)
    c.commit("admin/m", {"config.json": b"new"}, create_pr=True, parent_commit=first.oid)
    reviewed = files("refs/pr/2")
    if CONTROL:
        api.merge_pull_request("admin/m", 1)
    status, body = c.http("/api/models/admin/m/discussions/2/merge", {})
    if status in (400, 409) and not CONTROL:
        return True, "the merge was refused"
    if status != 200:
        raise RigError(f"the merge got {status}: {body}")
    merged = files("main")
    return merged == reviewed, f"the pull request had {reviewed}, and after its merge main has {merged}"


main(test, Cluster(*SMALL))
