"""With under 30 hosts a bundle stays staged, and nothing moves its copy off a live stager that is draining, though others have room."""

import os
import signal
from pathlib import Path

from rig import VENVS, Hub, verdict

with Hub("--hosts", "30") as h:
    for host in [n for n in h.info["nodes"] if n["role"] == "host"][:5]:
        os.kill(host["pid"], signal.SIGKILL)
    h.run(
        f"{VENVS}/current/bin/python",
        "-c",
        """import os, huggingface_hub as hub
hub.create_repo('admin/m')
hub.upload_file(path_or_fileobj=os.urandom(2_000_000), path_in_repo='w.bin', repo_id='admin/m')""",
    )
    stagers = [n for n in h.info["nodes"] if n["role"] == "stager"]
    fullest = max(stagers, key=lambda n: sum(f.stat().st_size for f in Path(n["dir"]).rglob("*")))
    drain = h.g("drain", fullest["name"], must=False)
verdict(drain.returncode == 0, f"the drain of {fullest['name']} said: {drain.stderr.strip()}")
