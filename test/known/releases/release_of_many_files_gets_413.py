"""The check for old or missing weights reserves twice the memory for each file that the rest of a release does. So a gateway with 1 GiB
refuses a sound model with 55,000 samples beside it, which the sixth release took. The error does not say that --force gets past it.

With --control there are 40,000."""

from rig import CONTROL, LEAST, Cluster, main, weights
from rig.calls import Caller, small
from rig.followers import release


def test(c):
    repo, caller = c.api().create_repo("admin/m").repo_id, Caller(c)
    caller.commit(repo, [small("model.safetensors", weights.tensors(2000))])
    for folder in range(8 if CONTROL else 11):
        caller.commit(repo, [small(f"samples/{folder}/{i}.txt", b"a sample") for i in range(5000)])
    r = release(c, repo, "prod", "main")
    return r.returncode == 0, f"release exited {r.returncode}: {r.out}"


main(test, Cluster(*LEAST))
