"""`hf download gpt2` works through a mirror, and `granary pull gpt2` does not. --control pulls the name with its owner."""

from rig import CONTROL, LEAST, main
from rig.script import read
from rig.upstream import Mirroring, front


def test(c):
    c.publish_upstream("acme/model", {"config.json": b"{}"})
    c.hf("download", "gpt2")
    r = c.granary("pull", "acme/model" if CONTROL else "gpt2", "--no-peers", check=False)
    return r.returncode == 0 and read(r.stdout.strip(), "config.json") == b"{}", f"the pull exited {r.returncode}: {r.stderr[-200:]}"


main(test, Mirroring(*LEAST, "--gateway-memory=1536MiB", front=front))
