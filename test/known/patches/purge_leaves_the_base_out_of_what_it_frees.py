"""A purge of every version of a checkpoint tells an operator that cleanup will remove only the patches. Their base goes too.

The figure is compared with the one that `granary space` gave just before. With --control the file has a name that is never patched."""

import json
import re

from rig import CONTROL, LEAST, Cluster, RigError, main, may_miss, until, weights

UNITS = {"B": 1, "kB": 1e3, "MB": 1e6}


def test(c):
    data = weights.first(6 << 20)
    for step in range(4):
        c.push("admin/m", "model.h5" if CONTROL else "model.safetensors", weights.safetensors(data))
        c.placed()
        data = weights.trained(data, step)
    if not CONTROL:
        until("a patch", lambda: c.bundles("admin/m", "model.safetensors")[0].get("patch"))
    stored = until("a count", lambda: json.loads(c.granary("space", "admin", "--json").stdout)["repos"][0]["freed_bytes"])
    said = c.python('api.permanently_delete_lfs_files("admin/m", list(api.list_lfs_files("admin/m")))').out
    if "Freed" not in said:
        raise RigError("the purge reported nothing: " + said)
    figure = re.search(r"([\d.]+) (\w+) of stored data", said)
    return not figure or float(figure[1]) * UNITS[figure[2]] >= 0.8 * stored, f"the files took {stored} stored bytes, and their purge said: {said}"


main(may_miss(test), Cluster(*LEAST))
