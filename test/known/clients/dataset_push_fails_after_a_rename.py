"""A public dataset is renamed while `push_to_hub` of `datasets` is under way. The push must land in it.

With --control it is private."""

from rig import CONTROL, LEAST, Cluster, RigError, main, may_miss
from rig.ml import last_line, ml
from rig.proxies import client_proxy

PROGRAM = """
import datasets
try:
    datasets.Dataset.from_dict({"a": [1, 2]}).push_to_hub("admin/rows")
    print("succeeded")
except Exception as e:
    print(f"failed with {e!r:.250}")
"""


def test(c):
    api, renamed = c.api(), []
    api.create_repo("admin/rows", repo_type="dataset", private=CONTROL)

    def after(_, path):
        if "/preupload/" in path and not renamed:
            renamed.append(api.move_repo("admin/rows", "admin/renamed", repo_type="dataset"))
        return True

    said = last_line(ml(c, PROGRAM, prelude="", endpoint=client_proxy(c.endpoint, after=after)))
    if not renamed:
        raise RigError("before any upload the push " + said)
    files = api.list_repo_files("admin/renamed", repo_type="dataset")
    return said == "succeeded" and any(path.endswith(".parquet") for path in files), f"the push {said}, and the dataset has {files}"


main(may_miss(test), Cluster(*LEAST))
