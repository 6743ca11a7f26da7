"""torch's `HuggingFaceStorageWriter` must upload a checkpoint to an `hf://` path, or fail.

With --control it saves to a folder, which is then pushed."""

from rig import CONTROL, LEAST, Cluster, RigError, main, may_miss
from rig.ml import last_line, ml

PROGRAM = """
import torch
import torch.distributed.checkpoint as dcp
try:
    dcp.save({"w": torch.ones(100)}, storage_writer=dcp.HuggingFaceStorageWriter(sys.argv[1]), no_dist=True)
    print("saved")
except BaseException as e:
    print(f"refused: {e!r:.200}")
"""


def test(c):
    repo = c.api().create_repo("admin/m").repo_id
    said = last_line(ml(c, PROGRAM, c.path("step") if CONTROL else "hf://" + repo, prelude=""))
    if CONTROL:
        if said != "saved":
            raise RigError(said)
        c.granary("push", repo, c.path("step"))
    files = [path for path in c.api().list_repo_files(repo) if path.endswith(".safetensors")]
    return said != "saved" or bool(files), f"the checkpoint was {said}, and the repository's weights are {files}"


main(may_miss(test), Cluster(*LEAST))
