"""The upstream has the datasets org/raw, org/commits and org/tree. The mirror takes those names for routes of a dataset `org`,
and says that they do not exist. --control uses other names."""

from rig import CONTROL, SMALL, Cluster, main, say
from rig.upstream import Upstream

up = Upstream()


def test(c):
    failed = []
    for name in ("org/raw2", "org/commits2", "org/tree2") if CONTROL else ("org/raw", "org/commits", "org/tree"):
        up.put("datasets/" + name, {"rows.csv": b"a,b\n"})
        r = c.hf("download", "--repo-type", "dataset", name, "--local-dir", c.path(name), check=False)
        if r.returncode or open(c.path(name, "rows.csv"), "rb").read() != b"a,b\n":
            say(name, r.out[-250:])
            failed.append(name)
    return not failed, f"downloads that failed: {failed}"


main(test, Cluster(*SMALL, "--gateway-memory=2GiB", "--upstream", up.url))
