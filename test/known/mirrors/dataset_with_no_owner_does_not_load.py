"""`load_dataset` must load a mirrored dataset whose name has no owner, as `hf download` does. With --control the name has one."""

from rig import CONTROL, LEAST, Cluster, main, may_miss
from rig.ml import last_line, ml
from rig.upstream import Upstream

up = Upstream()
PROGRAM = """
import datasets
try:
    print(datasets.load_dataset(sys.argv[1], split="train").num_rows, "rows")
except Exception as e:
    print(f"{e!r:.250}")
"""


def test(c):
    name = "acme/squad" if CONTROL else "squad"
    up.put("datasets/acme/squad", {"train.csv": b"a,b\n1,2\n3,4\n"})
    up.renamed["datasets/squad"] = "datasets/acme/squad"
    c.hf("download", name, "--repo-type=dataset")
    said = last_line(ml(c, PROGRAM, name, prelude=""))
    return said == "2 rows", "load_dataset gave " + said


main(may_miss(test), Cluster(*LEAST, "--gateway-memory=2GiB", "--upstream", up.url))
