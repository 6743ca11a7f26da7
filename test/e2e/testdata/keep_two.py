"""Keeps the newest two checkpoints of a run, one of whose older ones was released. Run as: keep_two.py REPO"""

import json
import os
import struct
import sys
import unittest
from pathlib import Path

from huggingface_hub import HfApi
from huggingface_hub.errors import HfHubHTTPError

api, repo, check = HfApi(), sys.argv[1], unittest.TestCase()
api.create_repo(repo)
header = json.dumps({"w": {"dtype": "F32", "shape": [1000], "data_offsets": [0, 4000]}}).encode()
steps = [struct.pack("<Q", len(header)) + header + os.urandom(4000) for _ in range(5)]
commits = [api.upload_file(repo_id=repo, path_or_fileobj=step, path_in_repo="model.safetensors").oid for step in steps]
api.create_tag(repo, tag="v1", revision=commits[1])

files = sorted(api.list_lfs_files(repo), key=lambda f: f.pushed_at)
check.assertEqual([f.ref for f in files], ["main", "refs/tags/v1", "main", "main", "main"])
with check.assertRaisesRegex(HfHubHTTPError, "the tag v1 has it"):
    api.permanently_delete_lfs_files(repo, files[:-2])
api.permanently_delete_lfs_files(repo, [f for f in files if f.ref == "main"][:-2])

check.assertEqual(len(list(api.list_lfs_files(repo))), 3)
check.assertEqual(Path(api.hf_hub_download(repo, "model.safetensors", revision="v1")).read_bytes(), steps[1])
with check.assertRaisesRegex(HfHubHTTPError, "cannot be tagged"):
    api.create_tag(repo, tag="v0", revision=commits[0], exist_ok=True)
counts = api.model_info(repo, revision="v1", expand=["safetensors"]).safetensors
check.assertEqual(counts and counts.parameters, {"F32": 1000})
