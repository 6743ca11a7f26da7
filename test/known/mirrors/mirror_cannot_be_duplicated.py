"""A mirror cannot be moved, and the manual says to keep one by duplicating its stored repository. That gets a 403, as if it
changed the mirror. --control duplicates an ordinary public repository."""

from rig import CONTROL, LEAST, Cluster, main
from rig.upstream import Upstream

up = Upstream()


def test(c):
    up.put("org/model", {"config.json": b"{}"})
    c.hf("download", "org/model")
    (copy,) = c.api().list_models(author="mirror")
    c.api().create_repo("admin/open", private=False)
    r = c.python("api.duplicate_repo(sys.argv[1], 'bob/kept')", "admin/open" if CONTROL else copy.id, token=c.user("bob"), check=False)
    return r.returncode == 0, f"duplicate_repo exited {r.returncode}: {r.out[-300:]}"


main(test, Cluster(*LEAST, "--gateway-memory=2GiB", "--upstream", up.url))
