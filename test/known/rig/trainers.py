"""Jobs that save checkpoints and send them."""

import re
import shutil
import time

from rig import RigError, finish, weights


class Trainer:
    """Saves each step in a new folder, and sends it."""

    def __init__(self, c, repo, size, files=1, root=None, **how):
        self.c, self.repo, self.how, self.count = c, repo, how, 0
        self.name = repo.replace("/", "-")
        self.root = root or c.path(self.name)
        self.data = [weights.first(size, f"{repo} {i}") for i in range(files)]

    def save(self, share=0.02):
        self.count += 1
        if self.count > 1:
            self.data = [weights.step(d, (self.repo, self.count, i), share) for i, d in enumerate(self.data)]
        self.files = {f"m{i}.safetensors": weights.safetensors(d, prefix=f"{self.name}.{i}") for i, d in enumerate(self.data)}
        self.folder = self.c.folder(f"{self.root}/{self.count}", self.files)
        shutil.rmtree(f"{self.root}/{self.count - 3}", ignore_errors=True)

    def send(self, tool="push", *flags, **how):
        """The result has the time in `took`."""
        began, how = time.time(), {"home": self.root + "/home", **self.how, **how}
        if tool == "push":
            r = self.c.granary("push", self.repo, self.folder, "--json", *flags, **how)
        else:
            r = self.c.hf("upload", self.repo, self.folder, ".", **how)
        r.took = time.time() - began
        return r

    def next(self, tool="push", *flags, **how):
        self.save()
        return self.send(tool, *flags, **how)

    def is_patched(self):
        return all("patch" in b for path in self.files for b in self.c.bundles(self.repo, path))


def model(c, name):
    return c.folder(name, {"config.json": b"{}", "model.safetensors": weights.tensors()})


def ranks(c, repo, step, folders, only=None, **how):
    """Pushes each folder as a part of the step, or only some of them. Returns each rank's exit status, the id it printed, and its output."""
    flags = [f"--step={step}", "--delete=*", "--timeout=20s"]
    started = [c.spawn([c.binary, "push", repo, folders[i], f"--part={i}/{len(folders)}", *flags], **how) for i in only or range(len(folders))]
    return [(code, "".join(re.findall(r"^[0-9a-f]{40}$", out, re.MULTILINE)), out) for code, out in map(finish, started)]


def shards(c, step, size=400 << 10):
    """Writes the folders of a step's two ranks."""
    return [c.folder(f"{step}-rank-{i}", {f"model-0000{i + 1}-of-00002.safetensors": weights.tensors(size)}) for i in range(2)]


def committed(results):
    if any(code != 0 for code, _, _ in results):
        raise RigError(f"a step failed: {results}")
    return results[0][1]
