"""A job whose step timed out, and whose ranks have all exited, cannot push that step again with other bytes for a day.

Nothing of the first attempt is left to mix with. --control gives the second attempt a name of its own, as the manual asks."""

from rig import CONTROL, LEAST, Cluster, RigError, finish, main


def test(c):
    def rank(step, part, weights, timeout):
        return [
            c.binary,
            "push",
            "admin/m",
            c.folder(f"{weights}-{part}", {f"shard-{part}.txt": weights.encode()}),
            f"--part={part}/2",
            "--step=" + step,
            "--timeout=" + timeout,
        ]

    if c.run(rank("100", 0, "old", "2s"), check=False).returncode == 0:
        raise RigError("one rank of two succeeded")
    ends = [finish(child) for child in [c.spawn(rank("100-b" if CONTROL else "100", part, "new", "15s")) for part in (0, 1)]]
    return all(code == 0 for code, _ in ends), f"the second attempt's ranks exited {[code for code, _ in ends]}: {ends[0][1][-220:]}"


main(test, Cluster(*LEAST))
