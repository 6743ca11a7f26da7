"""get_safetensors_metadata in a new process must work on a model that nobody changes while it runs.

The model has 160 shards with headers of over 100 kB, and was pushed over an earlier version. With --control there was no earlier one."""

from rig import CONTROL, Cluster, main

PUT = """
api.create_repo("m", exist_ok=True)
files, index = {}, {}
for shard in range(160):
    name, tensor = f"model-{shard:05}-of-00160.safetensors", f"layer{shard}"
    header = json.dumps({tensor: {"dtype": "U8", "shape": [64], "data_offsets": [0, 64]}}).ljust(120000).encode()
    files[name], index[tensor] = len(header).to_bytes(8, "little") + header + os.urandom(64), name
files["model.safetensors.index.json"] = json.dumps({"metadata": {}, "weight_map": index}).encode()
api.create_commit("admin/m", [CommitOperationAdd(*f) for f in files.items()], commit_message="Checkpoint")
"""


def test():
    with Cluster() as c:
        for _ in range(1 if CONTROL else 2):
            c.python(PUT, check=True)
        runs = [c.python("api.get_safetensors_metadata('admin/m')") for _ in range(8)]
        failed = [r.stderr for r in runs if r.returncode]
        if failed:
            print(failed[0][-500:])
            return False, f"{len(failed)} of 8 processes that began after the last commit were refused"
        return True, "all 8 processes read the headers"


main(test)
