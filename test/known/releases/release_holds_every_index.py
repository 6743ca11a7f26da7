"""docs/limits.md: a gateway stays within its --memory. A release reads each index of shards, gives its reservation back, and keeps the names that it found.
Here one damaged index of 20 MB, whose names are long, lies in many folders. The script kills the gateway at one and a half times its --memory. --control has it in one."""

import json

from rig import CONTROL, Deployment, main, wait
from rig.calls import Caller, large
from rig.nodes import Kernel

LIMIT = 1024


def test(c):
    c.setup()
    index = json.dumps({"weight_map": {f"t{i}": f"{i}-" + "x" * 20_000 for i in range(1000)}}).encode()
    c.push("admin/m", "model.safetensors.index.json", index)
    if not CONTROL:
        Caller(c).commit("admin/m", [large(f"step-{i}/model.safetensors.index.json", index) for i in range(150)])
    with Kernel(c, "gateway", LIMIT * 3 // 2) as kernel:
        release = c.spawn([c.binary, "release", "admin/m", "prod", "main"])
        wait(lambda: kernel.killed or release.poll() is not None, 200)
    said = open(release.log).read()
    return (
        kernel.peak <= LIMIT * 5 // 4,
        f"one release took a gateway with --memory={LIMIT}MiB to {kernel.peak} MiB; killed: {kernel.killed}; the command said: {said[:200]}",
    )


main(test, Deployment(hosts=30))
