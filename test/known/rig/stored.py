"""How the hub has stored a file, and the cleanup that changes this."""

import json
import os
import time

from rig import until
from rig.nodes import config, node_dir


def is_patched(c, repo, path):
    return any("patch" in b for b in c.bundles(repo, path))


def patched(c, repo, path, revision="main"):
    """Says of each of a file's bundles whether it is stored as a patch."""
    return ["patch" in b for b in json.loads(c.granary("inspect", "--json", "--revision", revision, repo, path).stdout)["bundles"]]


def gc(c, **how):
    return json.loads(c.granary("gc", "--json", **how).stdout)


def passes(c, count, pause):
    for _ in range(count):
        gc(c)
        time.sleep(pause)


def purge(c, repo, test):
    api = c.api()
    api.permanently_delete_lfs_files(repo, [f for f in api.list_lfs_files(repo) if test(f)])


def shards(c):
    """Maps the path of each shard on the hosts to its size."""
    found = {}
    for host in c.nodes("host"):
        for at, _, names in os.walk(os.path.join(host["dir"], "pieces-v1")):
            for path in (os.path.join(at, name) for name in names if name[0] == "0"):
                try:
                    found[path] = os.path.getsize(path)
                except FileNotFoundError:
                    pass
    return found


def shards_of(c, generation):
    return [path for path in shards(c) if os.path.basename(path).startswith(format(generation, "016x"))]


def lost_paths(c):
    """Runs fsck, and returns the paths of the files that it calls lost."""
    return sorted(p["path"] for p in json.loads(c.granary("fsck", "--json", check=False).stdout)["problems"] or [] if p["lost"])


def on_hosts(c):
    """Returns how many MB the hosts hold."""
    return sum(shards(c).values()) / 1e6


def keeper(c, repo, path):
    """Returns the stager that keeps the first bundle of a file, once that is placed."""
    c.holders(repo, path)
    name = format(c.bundles(repo, path)[0]["generation"], "016x")
    return until(
        "a kept copy", lambda: next((s for s in c.names("stager") if os.path.exists(os.path.join(config(c, s)["dir"], "kept", name))), None), 20
    )


def kept_base(c, trainer):
    """Returns the stager that keeps the plain base of the trainer's first file, and that copy's path."""
    b = c.bundles(trainer.repo, "m0.safetensors")[0]
    name = format(max(b["patch"]["carriers"] if "patch" in b else [b], key=lambda x: x["size"])["generation"], "016x")
    paths = {s: os.path.join(c.dir(s) if callable(c.dir) else node_dir(c, s), "kept", name) for s in c.names("stager")}
    return until("a kept copy", lambda: next(((s, p) for s, p in paths.items() if os.path.exists(p)), None), 20)


def sent_by_hosts(c):
    return sum(host["bytes_out"] for host in json.loads(c.sim("stats"))["hosts"])
