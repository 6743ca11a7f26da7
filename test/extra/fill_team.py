"""Fills an organisation for team.py. Run as: fill_team.py ORG, with PROPOSER_TOKEN set."""

import os
import struct
import sys
import zlib

from huggingface_hub import CommitOperationAdd, HfApi

CARD = """---
license: mit
library_name: peft
---
# Heron adapter

Distilled for Swahili[^data]. <a href="docs/guide.md">The guide</a> says more.

![Chart](/assets/x.png)

- [x] Trained
- [ ] Evaluated

| Model | Parameters | Reading comprehension | Arithmetic | Translation | Summarisation | Licence |
|---|--:|--:|--:|--:|--:|---|
| heron-adapter-v2 | 7,000,000,000 | 71.2 | 8.5 | 33.0 | 41.9 | permissive |

[^data]: On a public corpus.
"""
GUIDE = "# Using it\n\nSee [the card](../README.md) and ![Again](../assets/x.png)\n"


def png(side: int) -> bytes:
    header, rows = struct.pack(">IIBBBBB", side, side, 8, 0, 0, 0, 0), (b"\0" + bytes(range(side))) * side
    chunks = b"IHDR" + header, b"IDAT" + zlib.compress(rows), b"IEND"
    return b"\x89PNG\r\n\x1a\n" + b"".join(
        struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk)) for chunk in chunks
    )


def commit(api: HfApi, message: str, files: dict[str, bytes], create_pr: bool = False) -> str:
    operations = [CommitOperationAdd(path, content) for path, content in files.items()]
    return api.create_commit(repo, operations, commit_message=message, create_pr=create_pr).commit_url


owner, proposer, repo = HfApi(), HfApi(token=os.environ["PROPOSER_TOKEN"]), sys.argv[1] + "/heron"
vocabulary = b"".join(b"token-%04d\n" % i for i in range(20_000))
owner.create_repo(repo, private=True)
owner.create_repo(sys.argv[1] + "/a-dataset-with-quite-a-long-name-for-a-phone", repo_type="dataset", private=True)
texts = {"README.md": CARD.encode(), "docs/guide.md": GUIDE.encode(), "vocab.txt": vocabulary}
commit(owner, "First version", {**texts, "assets/x.png": png(64), "model.safetensors": os.urandom(2_000_000)})
owner.create_branch(repo, branch="exp/lora")
changes = {"vocab.txt": vocabulary.replace(b"token-7777\n", b"<b>new</b>\n"), "model.safetensors": os.urandom(3_000_000)}
commit(proposer, "Grow the vocabulary", changes, create_pr=True)
