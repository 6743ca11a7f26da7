"""A filtered pull exits 0 and leaves weights of unknown origin beside the revision's shards, where a loader that reads
every .safetensors file opens them. --control has no such file."""

import os

import rig


def scenario(c):
    c.setup()
    for path in "config.json", "model.safetensors.index.json":
        c.push("admin/m", path, b"{}")
    c.push("admin/m", "model-00001-of-00001.safetensors")
    os.mkdir(c.path("d"))
    if not rig.CONTROL:
        open(c.path("d", "consolidated.safetensors"), "w").write("old")
    r = c.run("pull", "admin/m", "--include", "*.json", "--include", "model-*", "--local-dir", c.path("d"), check=False)
    return (r.returncode == 0) == rig.CONTROL, f"the pull exits {r.returncode}: {r.out}"


rig.main(scenario)
