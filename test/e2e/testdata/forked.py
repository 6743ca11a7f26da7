"""Opens a file, waits for a line on standard input, by when the file was replaced long ago, and reads on in forked workers.

Arguments: the repository.
"""

import multiprocessing
import os
import sys

from huggingface_hub import HfFileSystem, list_repo_files
from huggingface_hub.utils import HfHubHTTPError

repo = sys.argv[1]
REFUSED = 12


def read_in_worker(file):
    """Returns the file's next byte, or REFUSED."""

    def work():
        try:
            os._exit(file.read(1)[0])
        except HfHubHTTPError as e:
            os._exit(REFUSED if e.response.status_code == 412 else 1)

    worker = multiprocessing.get_context("fork").Process(target=work)
    worker.start()
    worker.join()
    return worker.exitcode


fs = HfFileSystem()
with fs.open(f"{repo}/weights.bin", block_size=1, cache_type="none") as f:
    assert f.read(1) == b"o"
    assert read_in_worker(f) == ord("l")
    print("ready", flush=True)
    input()
    assert read_in_worker(f) == REFUSED
    list_repo_files(repo)
    assert read_in_worker(f) == REFUSED

# The workers of a run that starts now read the new version.
fs.invalidate_cache()
(path,) = fs.glob(f"{repo}/**/*.bin")
with fs.open(path, block_size=1, cache_type="none") as f:
    assert read_in_worker(f) == ord("n")
