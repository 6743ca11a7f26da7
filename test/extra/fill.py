"""Gives the pages something to show, and prints every kind of URL that the client hands out."""

import os
import tempfile
from pathlib import Path

from huggingface_hub import HfApi

CARD = """---
license: apache-2.0
pipeline_tag: text-generation
library_name: transformers
tags: [instruct, bf16]
---
# Larkspur 7B

A **small** model, tuned to follow instructions. See [the settings](config.json).

![Loss](plots/loss.svg)

| Benchmark | Score |
|---|--:|
| Reading | 71.2 |
| Sums | 8.5 |

```python
model = AutoModel.from_pretrained("admin/larkspur-7b")
```
<script>document.title = "ran"</script><img src="plots/loss.svg" width="0" onload="document.title = 'ran'">
"""
PLOT = """<svg xmlns="http://www.w3.org/2000/svg" width="360" height="100">
<path d="M5 5Q30 90 355 95" fill="none" stroke="teal" stroke-width="3"/></svg>"""

api, repo, weights = HfApi(), "admin/larkspur-7b", os.urandom(20_000_000)
print(api.create_repo(repo, private=True))
with tempfile.TemporaryDirectory() as folder:
    root = Path(folder)
    (root / "plots").mkdir()
    (root / "plots/loss.svg").write_text(PLOT)
    (root / "README.md").write_text(CARD)
    (root / "config.json").write_text('{\n  "layers": 32,\n  "heads": 32\n}\n')
    (root / "model.safetensors").write_bytes(weights)
    print(api.upload_folder(repo_id=repo, folder_path=root, commit_message="Step 1000"))
    (root / "model.safetensors").write_bytes(weights[:-2_000_000] + os.urandom(2_000_000))
    (root / "config.json").write_text('{\n  "layers": 32,\n  "heads": 16\n}\n')
    print(api.upload_folder(repo_id=repo, folder_path=root, commit_message="Step 2000"))
api.create_tag(repo, tag="v1.0")
pull = api.upload_file(repo_id=repo, path_in_repo="notes/it's new.txt", path_or_fileobj=b"Hello\n", create_pr=True)
print(pull, pull.pr_url)
api.comment_discussion(repo, 1, "Looks **good** to me.")
print(api.create_repo("admin/conversations", repo_type="dataset"))
print(api.upload_file(repo_id="admin/conversations", repo_type="dataset", path_in_repo="a.csv", path_or_fileobj=b"a\n"))
print(api.create_discussion("admin/conversations", "Licence?", repo_type="dataset").url)
