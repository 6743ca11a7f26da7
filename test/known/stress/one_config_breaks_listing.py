"""One user's odd config.json makes list_models(fetch_config=True) fail for everybody, for as long as the file is there.

The file has one Latin-1 byte in a value. --deep nests a value 9,999 deep instead. --control uses a sound file.
"""

import os
import subprocess
import sys

from rig import CONTROL, cluster, main

LISTING = "import huggingface_hub as h; print(sorted(m.id for m in h.list_models(fetch_config=True)))"


def run():
    config = b'{"model_type": "caf\xe9"}'
    if CONTROL:
        config = '{"model_type": "café"}'.encode()
    elif "--deep" in sys.argv:
        config = b'{"auto_map":' + b"[" * 9999 + b"]" * 9999 + b"}"
    with cluster() as hub:
        bob = hub.user("bob")
        hub.create("admin/good")
        hub.commit("admin/good", {"config.json": b'{"model_type": "llama"}'})
        hub.create("bob/odd", token=bob)
        hub.commit("bob/odd", {"config.json": config}, token=bob)
        done = subprocess.run(
            [os.path.abspath(".venv/current/bin/python"), "-c", LISTING], env=hub.env(), capture_output=True, text=True, timeout=150, check=False
        )
        if done.returncode:
            return False, "another user's listing failed: " + done.stderr.strip().splitlines()[-1][:200]
        return "admin/good" in done.stdout, "the listing has " + done.stdout.strip()


main(run)
