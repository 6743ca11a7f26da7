"""Two ranks start within a second under a --step that was used before. The first brings its frozen weights, and the second new ones.
After a squash the first is refused as a rerun, so the second waits in vain and the new weights are not saved. --control squashes nothing."""

import time

from rig import CONTROL, LEAST, Cluster, RigError, finish, main


def test(c):
    def push(trained):
        folders = [c.folder("rank-0", {"frozen.txt": b"frozen"}), c.folder("rank-1", {"trained.txt": trained})]
        ranks = []
        for i, folder in enumerate(folders):
            ranks.append(c.spawn([c.binary, "push", "admin/m", folder, f"--part={i}/2", "--step=final", "--timeout=15s"]))
            time.sleep(0.7)
        return [finish(rank) for rank in ranks]

    if any(code != 0 for code, _ in push(b"first")):
        raise RigError("the first step failed")
    if not CONTROL:
        c.api().super_squash_history("admin/m")
    ends = push(b"second")
    has = c.get("admin/m", "trained.txt")[1]
    return has == b"second", f"main has {has}, and the ranks exited {[code for code, _ in ends]}: {ends[0][1][-260:]}"


main(test, Cluster(*LEAST))
