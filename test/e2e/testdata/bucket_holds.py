"""Downloads files that have left a bucket since they were listed. The arguments are a folder, the granary binary and a reader's token."""

import random
import subprocess
import sys
from pathlib import Path

from huggingface_hub import BucketFile, HfApi

work, granary, writer, reader = Path(sys.argv[1]), sys.argv[2], HfApi(), HfApi(token=sys.argv[3])
BUCKET = "lab/runs"


def noise(seed: int) -> bytes:
    return random.Random(seed).randbytes(1 << 20)


def fetch(file: BucketFile) -> bytes:
    """A download first asks about one path that must exist, and then goes by hashes."""
    reader.download_bucket_files(BUCKET, [("kept", work / "kept"), (file, work / "fetched")], raise_on_missing_files=True)
    return (work / "fetched").read_bytes()


writer.create_bucket(BUCKET)
writer.batch_bucket_files(BUCKET, add=[(b"kept", "kept"), (noise(1), "replaced"), (noise(2), "deleted"), (noise(3), "mistake")])
listed = {file.path: file for file in reader.get_bucket_paths_info(BUCKET, ["replaced", "deleted", "mistake"])}
writer.batch_bucket_files(BUCKET, add=[(noise(4), "replaced")], delete=["deleted", "mistake"])
subprocess.run([granary, "gc"], check=True)
assert fetch(listed["replaced"]) == noise(1)
assert fetch(listed["deleted"]) == noise(2)

subprocess.run([Path(sys.executable).with_name("hf"), "buckets", "settings", BUCKET, "--public"], check=True)
try:
    fetch(listed["mistake"])
except (OSError, RuntimeError) as e:
    assert "404" in str(e), e
else:
    raise AssertionError("a file that was deleted in private can be read in public")
