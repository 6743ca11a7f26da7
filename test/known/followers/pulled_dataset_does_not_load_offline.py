"""docs/pull.md says that "`transformers` and the like" find a pulled revision offline, and shows a dataset. `load_dataset` by name does not.

The fault is in datasets, so a page that names `load_dataset` passes. --control loads the printed path."""

from rig import CONTROL, LEAST, Cluster, RigError, main
from rig.followers import pulled
from rig.ml import ml


def test(c):
    c.granary("push", "datasets/admin/corpus", c.folder("rows", {"train/rows.jsonl": b'{"a": 1}\n' * 10}))
    path = pulled(c, "datasets/admin/corpus", home="node")
    load = "import datasets; print(datasets.load_dataset(sys.argv[1]).num_rows)"
    r = ml(c, load, path if CONTROL else "admin/corpus", prelude="", home="node", HF_HUB_OFFLINE="1", check=CONTROL)
    if r.returncode and "OfflineModeIsEnabled" not in r.stderr:
        raise RigError(r.stderr[-500:])
    return r.returncode == 0 or "load_dataset" in open("docs/pull.md").read(), (r.stdout or r.stderr).splitlines()[-1]


main(test, Cluster(*LEAST))
