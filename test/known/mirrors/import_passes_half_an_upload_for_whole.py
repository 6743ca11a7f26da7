"""`granary import` from a Granary hub copies a commit that is in the middle of an `hf upload`, and the copy passes for whole.

The source refuses to release that commit. The import runs between the upload's two commits, as one from cron may.
One cluster stands for both hubs. With --control the import runs after the upload."""

import os

from rig import CONTROL, LEAST, Cluster, Missed, main
from rig.proxies import client_proxy

NAMES = [f"__{rank}_0.distcp" for rank in range(300)]


def test(c):
    old, new = ({name: os.urandom(5000) for name in [".metadata", *NAMES]} for _ in range(2))
    c.hf("upload", "admin/source", c.folder("old", old), ".")
    commits, codes = [], {}

    def copy():
        codes["source"] = c.granary("release", "admin/source", "probe", "main", check=False).returncode
        codes["import"] = c.granary(
            "import", "admin/source", "--from", c.endpoint, "--to", "admin/copy", check=False, GRANARY_SOURCE_TOKEN=c.token
        ).returncode

    def before(_, path):
        if "/commit/" in path:
            commits.append(path)
            if len(commits) == 2 and not CONTROL:
                copy()

    c.hf("upload", "admin/source", c.folder("new", new), ".", endpoint=client_proxy(c.endpoint, before))
    if CONTROL:
        copy()
    elif not codes.get("source") or "import" not in codes:
        raise Missed(f"the source was not caught in the middle of its upload: {codes}")
    if c.granary("release", "admin/copy", "prod", "main", check=False).returncode:
        return True, "the copy could not be released"
    stale = sum(c.get("admin/copy", name, "prod")[1] == old[name] for name in NAMES)
    return stale in (0, len(NAMES)), f"the import exited {codes['import']}, and its copy was released with {stale} old shards of 300"


main(test, Cluster(*LEAST))
