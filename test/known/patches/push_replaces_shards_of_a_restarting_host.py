"""A host of a run's base is away for a few seconds. A push meanwhile must not move its shard to another host for good.

With --control the push comes after the host has returned."""

import json

from rig import CONTROL, LEAST, Cluster, Missed, main, may_miss, until
from rig.nodes import kill, states
from rig.trainers import Trainer


def test(c):
    def base_hosts():
        return json.loads(c.granary("inspect", "--json", "--revision", first, *file).stdout)["bundles"][0]["hosts"]

    trainer, file = Trainer(c, "admin/m", 2 << 20), ("admin/m", "m0.safetensors")
    trainer.next()
    host, first = c.holders(*file)[0], c.api().repo_info("admin/m").sha
    kill(c, host)
    until("the host to show as down", lambda: states(c)[host] == "down")
    if not CONTROL:
        trainer.next()
    c.sim("start", host)
    until("the host to return", lambda: states(c)[host] == "up")
    if CONTROL:
        trainer.next()
    c.placed()
    if not trainer.is_patched():
        raise Missed("the step was not stored as a patch")
    stays = host in base_hosts()
    return stays, f"the base's shard on the host that restarted {'stays' if stays else 'was replaced'}"


main(may_miss(test), Cluster(*LEAST, "--hosts=32", "--host-lost-after=1h"))
