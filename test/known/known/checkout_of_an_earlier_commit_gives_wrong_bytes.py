"""A git checkout must have the bytes that were committed, unless the upload, the clone or the checkout fails.

An uploaded folder has a .gitattributes that turns a large file's filter off, or converts line ends. A later commit deletes it, and
somebody clones and checks out the earlier commit. With --control the folder has no such file."""

import os
import subprocess

from rig import CONTROL, run


def test(c):
    from huggingface_hub.errors import HfHubHTTPError

    env = {**os.environ, "GIT_CONFIG_GLOBAL": c.tmp + "/gitconfig", "GIT_CONFIG_NOSYSTEM": "1", "GIT_TERMINAL_PROMPT": "0"}
    env.pop("GIT_LFS_SKIP_SMUDGE", None)
    git = lambda *args: subprocess.run(["git", *args], env=env, cwd=c.tmp, capture_output=True, text=True, timeout=60, check=False)
    git("lfs", "install", "--skip-repo").check_returncode()
    faults, seen = [], []
    for name, rule, path, data in [
        ("pointer", b"*.bin -filter\n", "sub/model.bin", os.urandom(99_000)),
        ("converted", b"*.txt text eol=crlf\n", "sub/merges.txt", b"a b\nc d\n"),
    ]:
        repo = c.api.create_repo(name).repo_id
        try:
            early = c.put(repo, {path: data, "sub/notes" if CONTROL else "sub/.gitattributes": rule}).oid
        except HfHubHTTPError as e:
            seen.append(f"{name}: the upload was refused: {e.server_message}")
            continue
        c.put(repo, {path: data + b"more\n"}, delete=["sub/notes" if CONTROL else "sub/.gitattributes"])
        steps = [git("clone", c.endpoint.replace("//", f"//admin:{c.token}@") + "/" + repo, name), git("-C", name, "checkout", early)]
        if any(step.returncode for step in steps):
            seen.append(f"{name}: git failed: {[step.stderr[-200:] for step in steps]}")
            continue
        got = open(f"{c.tmp}/{name}/{path}", "rb").read()
        seen.append(f"{name}: right")
        if got != data:
            faults.append(f"git exited 0, and {path} has {len(got)} bytes beginning {got[:24]!r}, where {len(data)} were committed")
    return faults, "; ".join(seen)


run(test)
