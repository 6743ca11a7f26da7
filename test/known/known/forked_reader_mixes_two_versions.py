"""An open HfFileSystem file must give one version, or an error.

A parent reads the start of a file, which is then replaced. The parent empties its cache of listings, as any write of 2.10 also does,
and a forked worker reads on. With --control the cache is not emptied."""

import hashlib
import os

from rig import CONTROL, Cluster, finish, main, python, until

READER = """
import hashlib
repo, sign, how = sys.argv[1:]
fs = HfFileSystem()
f = fs.open(repo + "/data/shard.bin", block_size=4096)
start = f.read(5000)
open(sign + ".read", "w").close()
while not os.path.exists(sign + ".replaced"):
    time.sleep(0.05)
if how == "invalidate":
    fs.invalidate_cache()
elif how == "write":
    fs.write_text(repo + "/log.txt", "epoch 1")
if os.fork() == 0:
    try:
        print(hashlib.sha256(start + f.read()).hexdigest(), flush=True)
    except Exception as e:
        print("refused", type(e).__name__, flush=True)
    os._exit(0)
os.wait()
"""


def test(c):
    faults = []
    for n, (release, how) in enumerate([("current", "invalidate"), ("current", "write"), ("1.32", "invalidate")]):
        repo, sign, old, new = c.api().create_repo(f"rows{n}").repo_id, f"{c.tmp}/{n}", os.urandom(60_000), os.urandom(60_000)
        c.commit(repo, {"data/shard.bin": old})
        reader = c.spawn(python(READER, repo, sign, "nothing" if CONTROL else how, release=release))
        until("the reader to begin", lambda: os.path.exists(sign + ".read"))
        c.commit(repo, {"data/shard.bin": new})
        open(sign + ".replaced", "w").close()
        code, out = finish(reader)
        if code != 0:
            raise RuntimeError(out)
        got = out.splitlines()[-1]
        print(release, how, got)
        if not got.startswith("refused") and got not in (hashlib.sha256(version).hexdigest() for version in (old, new)):
            faults.append(f"client {release}, after {how}: the worker read bytes of neither version, with no error")
    return not faults, "; ".join(faults) or "each worker got one version or an error"


main(test, Cluster("--stagers=3"))
