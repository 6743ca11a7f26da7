"""What the Follower's tests share: a trainer that commits by files, and ways to compare tensors."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import torch

from granary._dtypes import NAMES

BITS = {1: torch.uint8, 2: torch.int16, 4: torch.int32, 8: torch.int64}
PATIENCE = 120  # seconds, for what must come


def bits(tensor):
    return tensor.detach().cpu().view(BITS[tensor.dtype.itemsize])


def assert_same(model, tensors):
    for name, tensor in tensors.items():
        assert model[name].dtype == tensor.dtype and torch.equal(bits(model[name]), bits(tensor)), name


def blank(tensors, device="cpu"):
    return {name: torch.zeros_like(bits(tensor)).view(tensor.dtype).to(device) for name, tensor in tensors.items()}


def weights(layers=4, side=1024):
    return {f"layers.{i}.weight": (0.02 * torch.randn(side, side)).bfloat16() for i in range(layers)} | {"norm": torch.ones(64)}


def stepped(tensors, share=0.02):
    """Moves that share of each tensor's elements to a neighbouring value."""
    return {name: (bits(t) ^ (torch.rand(t.shape) < share)).view(t.dtype) for name, t in tensors.items()}


def save(path, tensors, metadata=None):
    header, at = {"__metadata__": metadata} if metadata else {}, 0
    for name, t in tensors.items():
        shape = [*t.shape[:-1], 2 * t.shape[-1]] if NAMES[t.dtype] == "F4" else list(t.shape)
        header[name] = {"dtype": NAMES[t.dtype], "shape": shape, "data_offsets": [at, at + t.nbytes]}
        at += t.nbytes
    text = json.dumps(header).encode()
    text += b" " * (-len(text) % 8)
    data = torch.cat([bits(t).flatten().view(torch.uint8) for t in tensors.values() if t.numel()])
    content = bytearray(len(data))
    torch.frombuffer(content, dtype=torch.uint8).copy_(data)
    path.write_bytes(len(text).to_bytes(8, "little") + text + content)


class Trainer:
    """Commits each version by `granary push`, so the tests do not rest on the Publisher."""

    def __init__(self, cluster, repo, folder: Path):
        self.cluster, self.repo, self.folder, self.steps = cluster, repo, folder, 0

    def write(self, tensors, files=2, metadata=None):
        self.steps += 1
        shutil.rmtree(self.folder / str(self.steps - 2), ignore_errors=True)
        folder = self.folder / str(self.steps)
        folder.mkdir()
        if files == 1:
            save(folder / "model.safetensors", tensors, metadata)
            return folder
        homes = {name: f"model-{i * files // len(tensors) + 1:05}-of-{files:05}.safetensors" for i, name in enumerate(tensors)}
        for home in set(homes.values()):
            save(folder / home, {name: t for name, t in tensors.items() if homes[name] == home}, metadata)
        (folder / "model.safetensors.index.json").write_text(json.dumps({"metadata": {}, "weight_map": homes}))
        return folder

    def push(self, tensors, *flags, **layout):
        folder = self.write(tensors, **layout)
        return json.loads(self.cluster.run("push", self.repo, folder, "--json", f"--message=Step {self.steps}", *flags))["commit"]

    def upload(self, tensors, **layout):
        """Commits by the stock client, which leaves the files of an earlier layout where they are."""
        hf = Path(sys.executable).with_name("hf")
        subprocess.run([hf, "upload", "--quiet", self.repo, self.write(tensors, **layout), "."], check=True, stdout=subprocess.DEVNULL)
        return self.cluster.api(f"/models/{self.repo}")["sha"]


def update_to(follower, commit):
    """Skips the updates before the one to this commit."""
    while True:
        update = follower.poll(PATIENCE)
        assert update, f"no update to {commit} has come"
        if update.commit == commit:
            return update


def shared_memory(pid, kind="weights"):
    """The paths of a process's files of this kind, the largest first."""
    found = {}
    for link in Path(f"/proc/{pid}/fd").iterdir():
        try:
            if os.readlink(link).startswith(f"/memfd:granary-{kind}"):
                info = link.stat()
                found.setdefault(info.st_ino, (info.st_size, link))
        except FileNotFoundError:
            pass
    return {inode: link for inode, (_, link) in sorted(found.items(), key=lambda item: -item[1][0])}


def eventually(is_true):
    deadline = time.monotonic() + PATIENCE
    while not is_true():
        assert time.monotonic() < deadline
        time.sleep(0.02)


@contextlib.contextmanager
def paused(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False
