"""`hf cp` from a branch must copy the files of one commit, or fail.

A trainer commits step 2 after the copy has looked up the weights, and before it fetches trainer_state.json. The copy goes to another
repository, and then to a bucket. With --control the trainer commits after the copy."""

import functools
import threading

from rig import CONTROL, SMALL, Cluster, RigError, main
from rig.proxies import client_proxy


def copy_beside_a_step(c, run, target):
    """Returns the steps that the target's two files are of, or None if the copy failed."""
    lock = threading.Lock()

    @functools.cache
    def save(step):
        c.commit(run, {"model.safetensors": step * 200_000, "trainer_state.json": step})

    def before(_, path):
        if not CONTROL and "/resolve/" in path:
            with lock:
                save(b"2")

    c.api().create_repo(run)
    save(b"1")
    if c.hf("cp", f"hf://{run}/", f"hf://{target}/", endpoint=client_proxy(c.endpoint, before), check=CONTROL).returncode:
        return None
    answers = [c.http(f"/{target}/resolve/{'' if target.startswith('buckets/') else 'main/'}{name}") for name in ("model.safetensors", "trainer_state.json")]
    if any(status != 200 for status, _ in answers):
        raise RigError(f"the copy could not be read: {answers!r:.200}")
    return [body[:1].decode() for _, body in answers]


def test(c):
    c.api().create_repo("admin/release")
    c.api().create_bucket("admin/kept")
    mixed = []
    for run, target in ("admin/run-a", "admin/release"), ("admin/run-b", "buckets/admin/kept"):
        steps = copy_beside_a_step(c, run, target)
        if steps and steps[0] != steps[1]:
            mixed.append(f"the copy to {target} exited 0 with the weights of step {steps[0]} and the state of step {steps[1]}")
    return not mixed, "; ".join(mixed) or "no copy mixed two steps"


main(test, Cluster(*SMALL))
