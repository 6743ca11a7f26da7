"""A trainer saves to one path, loads it, saves there again and loads again, as torch.distributed.checkpoint does through HfFileSystem.

No file is open across a save, so the second load must work. --control saves to a new path each time."""

from rig import CONTROL, Cluster, RigError, main

PROGRAM = """
api.create_repo("m")
fs = HfFileSystem()
for folder in sys.argv[1:]:
    path, shard = f"admin/m/{folder}/__0_0.distcp", os.urandom(12 << 20)
    fs.write_bytes(path, shard)
    fs.invalidate_cache()
    with fs.open(path) as f:
        assert b"".join(iter(lambda: f.read(1 << 20), b"")) == shard
"""


def test(c):
    r = c.python(PROGRAM, "latest", "next" if CONTROL else "latest", check=False)
    if "412 Precondition Failed" in r.stderr:
        return False, "the second load got a 412"
    if r.returncode:
        raise RigError(r.stderr[-500:])
    return True, "both loads gave what was saved"


main(test, Cluster())
