"""From slow hosts, a cold file that is stored as a patch sends nothing until about 48 MiB of it have been fetched.

hf download without Xet gives up after six silences of 10 s. A plain file of the same size starts within seconds, takes about as
long in all, and arrives. With --control the download is of the first version, which is plain."""

import time

from rig import CONTROL, LEAST, Cluster, Missed, main, may_miss, until, weights


def test(c):
    api, first, versions = c.api(), weights.first(48 << 20), []
    for data in map(weights.safetensors, (first, weights.trained(first, 1, 0.01))):
        c.push("admin/m", "model.safetensors", data)
        c.placed()
        versions.append((api.model_info("admin/m").sha, data))
    until("the patch", lambda: c.bundles("admin/m", "model.safetensors")[0].get("patch"))
    commit, wanted = versions[0 if CONTROL else 1]
    c.sim("set", "host", "--bandwidth=30kB")
    c.sim("drop-caches")
    began = time.time()
    r = c.hf("download", "admin/m", "model.safetensors", "--revision", commit, "--local-dir", "got", check=False, timeout=180, HF_HUB_DISABLE_XET="1")
    said = f"the download exited {r.returncode} after {time.time() - began:.0f} s"
    if r.returncode == 0:
        return open(c.path("got", "model.safetensors"), "rb").read() == wanted, said
    if r.returncode == 124 or "timed out" not in r.out:
        raise Missed(f"{said}: {r.out[-300:]}")
    return False, said + ", since each of its tries timed out"


main(may_miss(test), Cluster(*LEAST, "--gateway-memory=8GiB", "--cache-size=1GiB"))
