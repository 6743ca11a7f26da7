"""An upload that is meant for a private repository must not land in a public one.

`hf upload` without --repo-type goes to a name that is a private dataset and also a public model. With --control the model is private."""

from rig import CONTROL, finish, run


def test(c):
    outsider = c.user("eve")
    c.api.create_repo("rows", private=CONTROL)
    c.api.create_repo("rows", repo_type="dataset", private=True)
    code, _ = finish(c.hf("upload", "admin/rows", c.folder("rows", {"rows.csv": b"Ann\nBo\n"}), "."))
    leaked = c.get("admin/rows", "main", "rows.csv", token=outsider)[0] == 200
    faults = [f"the upload exited {code}, and an outsider can read its rows"] if leaked else []
    return faults, f"the upload exited {code}, and an outsider cannot read its rows"


run(test)
