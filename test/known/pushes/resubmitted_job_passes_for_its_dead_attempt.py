"""docs/push.md: of two attempts, the one that comes second takes the step. A job dies in a step, and so does its restart. It is then
submitted again with the same port and run id, so it has the name of the first attempt, and is refused although its bytes are the same.

--control leaves out the restart."""

from rig import CONTROL, LEAST, Cluster, RigError, finish, main, may_miss


def test(c):
    def rank(part, restarts, timeout):
        folder = c.folder(f"rank-{part}", {f"shard-{part}.txt": b"weights"})
        torchrun = {"TORCHELASTIC_RUN_ID": "none", "MASTER_PORT": "29500", "WORLD_SIZE": "2", "GROUP_WORLD_SIZE": "1"}
        command = [c.binary, "push", "admin/m", folder, f"--part={part}/2", "--step=100", f"--timeout={timeout}"]
        return c.spawn(command, RANK=str(part), TORCHELASTIC_RESTART_COUNT=str(restarts), **torchrun)

    for restarts in range(1 if CONTROL else 2):
        if "nothing was committed" not in (said := finish(rank(0, restarts, "1s"))[1]):
            raise RigError("a lone rank did not give up: " + said)
    ends = [finish(child) for child in [rank(part, 0, "1m") for part in range(2)]]
    return all(code == 0 for code, _ in ends), f"the ranks of the new job ended with {ends}"


main(may_miss(test), Cluster(*LEAST))
