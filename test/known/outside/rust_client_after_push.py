"""A new server that uses the Rust crate hf-hub 0.5 (async API) should be able to download a file just after a push has replaced it. This sends the crate's requests: bytes=0-0, then ranges of 10 MB to the branch's URL, with no cookies. Set HF_HUB_GET to a program built on the crate (arguments: tokio REPO FILE) to use that instead. --control leaves the first push out."""

import os
import sys
import time

from rig import Hub, verdict

AGENT = {"User-Agent": "unknown/None; hf-hub/0.5.0; rust/unknown"}
with Hub("--hosts", "30") as h:

    def get(name):
        if os.environ.get("HF_HUB_GET"):
            r = h.run(os.environ["HF_HUB_GET"], "tokio", "admin/m", name, must=False, home="rust")
            return r.stderr.strip()[:65] if r.returncode else open(r.stdout.strip(), "rb").read()
        url, size, got = f"/admin/m/resolve/main/{name}", len(files[name]), b""
        assert h.http(url, headers={**AGENT, "Range": "bytes=0-0"})[0] == 206
        for start in range(0, size, 10_000_000):
            part = f"bytes={start}-{min(start + 10_000_000 - 1, size)}"
            status, body = h.http(url, headers={**AGENT, "Range": part})
            if status != 206:
                return f"{status} for {part} of {size} bytes"
            got += body
        return got

    if "--control" not in sys.argv:
        h.push("admin/m", {"config.json": b'{"step": 1}', "model.safetensors": os.urandom(25 << 20)})
    files = {"config.json": b'{"step": 2}', "model.safetensors": os.urandom(25 << 20)}
    h.push("admin/m", files)
    time.sleep(5)
    got = {name: get(name) for name in files}
print("expected: a download that starts with nothing, 5 s after the last push, gets both files")
verdict(
    got == files,
    "; ".join(f"{name}: {'right' if got[name] == files[name] else got[name] if isinstance(got[name], str) else 'wrong bytes'}" for name in files),
)
