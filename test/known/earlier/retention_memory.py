"""A retention rule's walk holds about 2 kB of the leader's heap for every file of every commit in the history, on each pass and each dry run."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from rig_catalog import Hub, blob, verdict

with Hub() as h:
    R, FILES, VERSIONS = "admin/run", 1000, 7
    h.create(R)
    h.upload(R, FILES * VERSIONS)
    h.g("retain", R, "--keep-all")
    ops = next(n["ops"] for n in h.info["nodes"] if n["role"] == "control")

    def heap():
        return (
            next(float(l.split()[1]) for l in h.http(ops + "/metrics").decode().splitlines() if l.startswith("go_memstats_heap_alloc_bytes ")) / 1e6
        )

    def live():
        h.http(ops + "/debug/pprof/heap?gc=1")
        return heap()  # after a collection, so that garbage does not count

    peak, done = {}, 0
    for commits in (25, 250):  # the distinct files, the live ones and the expired ones are the same at both sizes
        for i in range(done, commits):
            h.commit(R, large={f"rank-{j:05}.bin": blob(i % VERSIONS * FILES + j) for j in range(FILES)})
        done, before, seen = commits, live(), []
        with ThreadPoolExecutor(1) as pool:
            dry = pool.submit(h.g, "retain", R, "--last", "3", "--dry-run", "--json")
            while not seen or not dry.done():
                seen.append(live())
                time.sleep(0.1)
        assert json.loads(dry.result())["dry_run"]["files"] == (VERSIONS - 3) * FILES
        peak[commits] = max(seen)
        print(f"{commits} commits of {FILES} files: the leader's live heap went from {before:.0f} to {max(seen):.0f} MB")
verdict(peak[250] < 1.5 * peak[25], f"with ten times the history, the leader's live heap peaks {peak[250] / peak[25]:.1f} x as high")
