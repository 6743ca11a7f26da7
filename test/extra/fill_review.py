"""Pushes two steps of a model, and makes three changes that can be undone. PROPOSER_TOKEN is an outsider's."""

import json
import os
import random

from huggingface_hub import HfApi

api, repo = HfApi(), "admin/wren"


def weights(seed: int, size: int, moved_every: int = 0) -> bytes:
    """Bytes that compress as bf16 weights do, of which some have moved."""
    data = bytearray(random.Random(seed).randbytes(size))
    data[1::2] = b"\x3c" * (size // 2)
    if moved_every:
        data[:: 2 * moved_every] = bytes(b ^ 1 for b in data[:: 2 * moved_every])
    return bytes(data)


def push(message: str, tensors: dict[str, bytes]) -> None:
    entries, at = {}, 0
    for name, data in tensors.items():
        entries[name] = {"dtype": "BF16", "shape": [len(data) // 2], "data_offsets": [at, at + len(data)]}
        at += len(data)
    header = json.dumps(entries).encode().ljust(1024)
    file = len(header).to_bytes(8, "little") + header + b"".join(tensors.values())
    api.upload_file(repo_id=repo, path_in_repo="model.safetensors", path_or_fileobj=file, commit_message=message)


LARGE = 8 << 20
api.create_repo(repo)
push("Step 1", {"slow": weights(1, LARGE), "fast": weights(2, LARGE), "frozen": weights(3, LARGE), "old_head": weights(4, 4096)})
api.create_tag(repo, tag="v1")
api.create_tag(repo, tag="mistake")
push("Step 2", {"slow": weights(1, LARGE, 200), "fast": weights(2, LARGE, 5), "frozen": weights(3, LARGE), "new_head": weights(5, 4096)})

api.delete_tag(repo, tag="mistake")
api.create_repo("admin/rows", repo_type="dataset")
api.delete_repo("admin/rows", repo_type="dataset")
outsider = HfApi(token=os.environ["PROPOSER_TOKEN"])
outsider.upload_file(repo_id=repo, path_in_repo="extra.bin", path_or_fileobj=weights(6, 2 << 20), create_pr=True)
api.change_discussion_status(repo, 1, "closed")
