"""An upload that is meant for a private repository must not land in a public one.

`hf upload` without --repo-type goes to a name that is a private dataset and also a public model. With `digits`, `push_to_hub(private=True)`
of `datasets` goes to a public dataset whose name has no letter. That needs `make extra-clients`.
With --control the public one is private."""

import sys

from rig import CONTROL, Cluster, main

PUSH = "import datasets; datasets.Dataset.from_dict({'patient': ['Ann', 'Bo']}).push_to_hub('%s', private=True)"


def test(c):
    outsider = c.user("eve")
    if "digits" in sys.argv:
        c.granary("org", "add", "42")
        c.api().create_repo("42/2027", repo_type="dataset", private=CONTROL)
        code = c.python(PUSH % "42/2027", release="ml", check=False).returncode
        leaked = c.get("datasets/42/2027", "data/train-00000-of-00001.parquet", token=outsider)[0] == 200
    else:
        c.api().create_repo("rows", private=CONTROL)
        c.api().create_repo("rows", repo_type="dataset", private=True)
        code = c.hf("upload", "admin/rows", c.folder("rows", {"rows.csv": b"Ann\nBo\n"}), ".", check=False).returncode
        leaked = c.get("admin/rows", "rows.csv", token=outsider)[0] == 200
    return not leaked, f"the upload exited {code}, and an outsider {'can' if leaked else 'cannot'} read its rows"


main(test, Cluster("--stagers=3"))
