"""A placed checkpoint whose hosts answer late."""

from rig import CONTROL, weights

FIRST = weights.first(24 << 20)


def upload(c, name, data, **how):
    return c.hf("upload", "admin/m", c.folder(name, {"model.safetensors": weights.safetensors(data)}), home="trainer", **how)


def place_and_delay(c):
    """Makes 22 of the file's 30 hosts answer 20 s late, or 20 of them with --control."""
    upload(c, "first", FIRST)
    hosts = c.holders("admin/m", "model.safetensors")
    c.sim("drop-caches")
    c.sim("set", *hosts[: 20 if CONTROL else 22], "--latency", "20s")
