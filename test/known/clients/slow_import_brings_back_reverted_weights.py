"""Of two imports that overlap, neither may move a branch back to what the source had earlier.

The source gets bad weights, and an import reads that commit's id. While the source is slow to list its refs, the weights are reverted,
and a second import runs to its end. The first then goes on. With --control the source gets better weights instead of the old ones."""

import functools

from rig import CONTROL, SMALL, Cluster, RigError, main
from rig.proxies import client_proxy


def test(c):
    def bring(source, **how):
        return c.granary("import", "admin/source", "--from", source, "--to", "admin/copy", GRANARY_SOURCE_TOKEN=c.token, **how)

    @functools.cache
    def mend_and_import():
        c.commit("admin/source", {"model.bin": mended})
        bring(c.endpoint)

    mended = b"better" if CONTROL else b"good"
    c.api().create_repo("admin/source")
    c.commit("admin/source", {"model.bin": b"good"})
    bring(c.endpoint)
    c.commit("admin/source", {"model.bin": b"bad"})
    slow = bring(client_proxy(c.endpoint, lambda _, path: path.endswith("/refs") and mend_and_import()), check=False)
    status, got = c.get("admin/copy", "model.bin")
    if status != 200 or not mend_and_import.cache_info().currsize:
        raise RigError(f"the imports did not overlap, or the download failed: {status} {slow.out}")
    return got == mended, f"the newer import exited 0 and the older {slow.returncode}, and main has the {got.decode()} weights"


main(test, Cluster(*SMALL))
