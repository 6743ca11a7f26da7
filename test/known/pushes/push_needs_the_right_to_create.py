"""`granary push` gets 403 where `hf upload` commits, because it insists on creating the repository.

1. A job's token is scoped to its repository, which is then renamed.
2. A user who can only read adds to their own pull request.
--control uses `hf upload`."""

from rig import CONTROL, LEAST, Cluster, main
from rig.weights import tensors


def test(c):
    api = c.api()
    api.create_repo("admin/run", private=False)
    scoped = c.granary("token", "create", "admin", "--scope", "admin/run").stdout.strip()
    api.move_repo("admin/run", "admin/renamed")
    reader = c.user("reader")
    pull = c.api(reader).create_pull_request("admin/renamed", "Better weights").git_reference
    faults = []
    for who, token, name, revision in ("the scoped token", scoped, "admin/run", "main"), ("the reader", reader, "admin/renamed", pull):
        data = tensors()
        args, how = (name, c.folder(who, {"model.safetensors": data}), "--revision", revision), {"token": token, "check": False}
        r = c.hf("upload", *args, **how) if CONTROL else c.granary("push", *args, **how)
        if c.get("admin/renamed", "model.safetensors", revision) != (200, data):
            faults.append(f"{who}: {r.out[-150:]}")
    return not faults, "; ".join(faults) or "both were committed"


main(test, Cluster(*LEAST))
