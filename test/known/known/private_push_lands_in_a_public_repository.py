"""An upload that asks for a private repository must not land in a public one.

`push_to_hub(private=True)` of `datasets` goes to a name that is an existing public repository. With --control that one is private.
With `type`, `hf upload` without --repo-type goes to a name that is a private dataset and also a public model.
It needs `datasets`: from .venv/ml (`make extra-clients`), or the interpreter named by DATASETS_PYTHON."""

import os
import re
import sys

from rig import CONTROL, Proxy, finish, run

PUSH = "import datasets, sys; datasets.Dataset.from_dict({'patient': ['Ann', 'Bo']}).push_to_hub(sys.argv[1], private=eval(sys.argv[2]))"


def push(c, repo, private):
    """Returns the exit status, the output, and the requests to the hub's API."""
    requests = []
    proxy = Proxy(c, lambda data: requests.append(data.split(b" HTTP/")[0].decode().replace(repo, "REPO")))
    python = os.environ.get("DATASETS_PYTHON", os.path.abspath(".venv/ml/bin/python"))
    code, out = finish(c.start([python, "-c", PUSH, repo, private], HF_ENDPOINT=proxy.url), 100)
    if not requests:
        raise RuntimeError(out)
    return code, out, [re.sub("[0-9a-f]{40,}", "ID", r) for r in requests if "/api/xet/" not in r]


def test(c):
    outsider = c.user("eve")
    if "type" in sys.argv:
        c.api.create_repo("rows", private=CONTROL)
        c.api.create_repo("rows", repo_type="dataset", private=True)
        code, _ = finish(c.hf("upload", "admin/rows", c.folder("rows", {"rows.csv": b"Ann\nBo\n"}), "."))
        leaked = c.get("admin/rows", "main", "rows.csv", token=outsider)[0] == 200
    else:
        for name in "rows", "twin":
            c.api.create_repo(name, repo_type="dataset", private=CONTROL)
        code, _, asked = push(c, "admin/rows", "True")
        plain = push(c, "admin/twin", "None")[2]
        print(*asked, "The same request lines as a push without private=True:", sorted(asked) == sorted(plain), sep="\n")
        leaked = c.get("datasets/admin/rows", "main", "data/train-00000-of-00001.parquet", token=outsider)[0] == 200
    return [
        f"the upload exited {code}, and an outsider can read its rows"
    ] if leaked else [], f"the upload exited {code}, and an outsider cannot read its rows"


run(test)
