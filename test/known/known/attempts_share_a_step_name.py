"""docs/push.md: ranks that give the same --step make one commit. Two attempts that share a name look like one while no part has come with two contents. --control gives each attempt its own name."""

from rig import CONTROL, Cluster, main


def test(c):
    def rank(attempt, part, weights, timeout="5s" if CONTROL else "1m"):
        folder = c.folder(f"{attempt}-{part}", {f"shard-{part}.txt": weights})
        return [c.binary, "push", "admin/m", folder, f"--part={part}/2", f"--step={attempt if CONTROL else 100}", f"--timeout={timeout}"]

    c.api().create_repo("admin/m")
    c.spawn(rank("first", 0, b"old"))
    mixed = c.run(rank("second", 1, b"new"), check=False).returncode == 0
    # A third attempt has the same second shard, and its rank 0 has not started yet.
    early = c.run(rank("third", 1, b"new"), check=False).returncode == 0
    return not (mixed or early), f"ranks of two attempts made one commit: {mixed}; an unchanged rank exited 0 before its step was whole: {early}"


main(test, Cluster())
