"""A script uploads a model's two files one by one. A follower of the branch must not switch to the first beside the second's old version.

With --control it follows a tag, which is moved afterwards."""

from rig import CONTROL, LEAST, Cluster, main, may_miss, until, wait, weights
from rig.followers import Follower, release

FILES = "encoder.safetensors", "decoder.safetensors"


def test(c):
    repo = c.api().create_repo("admin/m").repo_id
    release(c, repo, "prod", c.commit(repo, {path: weights.tensors() for path in FILES}).oid, check=True)
    follower = Follower(c, repo, "--no-peers", "--revision=" + ("prod" if CONTROL else "main"))
    half = c.commit(repo, {FILES[0]: weights.tensors()}).oid
    wait(lambda: follower.commit() == half, 8)
    whole = c.commit(repo, {FILES[1]: weights.tensors()}).oid
    release(c, repo, "prod", whole, check=True)
    until("the follower to take the whole model", lambda: follower.commit() == whole)
    took_half = any(line["commit"] == half for line in follower.lines())
    return not took_half, f"the follower {'switched' if took_half else 'did not switch'} to the new encoder beside the old decoder"


main(may_miss(test), Cluster(*LEAST))
