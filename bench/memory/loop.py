"""A trainer or a server of `bench loop`: loop.py ROLE WAY REPO BINARY. Each line of its input names a method, and gets a line of JSON.

The ways from the trainer's tensors to the servers' are:
  files    save, `granary push`, `granary pull --follow`, and load into the live tensors
  delta    indices and values through a bucket of the hub, with no commit and no checksum
  memory   the Python package
  early    the same with early=True
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import granary
import torch
from huggingface_hub import HfApi
from safetensors.torch import load_file, save, save_file

ROLE, WAY, REPO, BINARY = sys.argv[1:]
HOME = Path(os.environ["HF_HOME"])
granary._process.PROGRAM = Path(BINARY)
at_exit = contextlib.ExitStack()


def shards_in(folder):
    return {path.name: load_file(path) for path in sorted(Path(folder).glob("*.safetensors"))}


def tensors_in(folder):
    return {name: tensor for shard in shards_in(folder).values() for name, tensor in shard.items()}


def flat(tensor):
    return tensor.view(torch.int16).view(-1)


class Trainer:
    def __init__(self):
        self.tensors, self.shards = {}, {}

    def train(self, folder):
        self.shards = {file: list(shard) for file, shard in shards_in(folder).items()}
        for name, tensor in tensors_in(folder).items():
            self.tensors.setdefault(name, torch.empty_like(tensor)).copy_(tensor)
        return {}

    def ship(self, step):
        """The trainer is paused until send yields, and could then go on training. It may yield the times of its stages next."""
        sending, began = self.send(int(step)), time.monotonic()
        next(sending)
        paused = time.monotonic()
        stages = next(sending, None)
        return {"began": began, "paused": paused, "ended": time.monotonic(), "stages": stages}

    def send(self, step):
        raise NotImplementedError


class Server:
    def __init__(self):
        self.model = {}

    def build(self, folder):
        self.model = {name: torch.zeros_like(tensor) for name, tensor in tensors_in(folder).items()}
        return {}

    def take(self, step):
        """The model serves until receive yields."""
        receiving = self.receive(int(step))
        next(receiving)
        paused = time.monotonic()
        next(receiving, None)
        return {"paused": paused, "ended": time.monotonic()}

    def receive(self, step):
        raise NotImplementedError

    def check(self, folder):
        assert all(torch.equal(flat(self.model[name]), flat(tensor)) for name, tensor in tensors_in(folder).items()), "the model differs"
        return {}


class FilesTrainer(Trainer):
    def train(self, folder):
        for old in sorted(HOME.glob("step-*"))[:-1]:
            shutil.rmtree(old)
        return super().train(folder)

    def send(self, step):
        os.makedirs(folder := HOME / f"step-{step:06}")
        for file, names in self.shards.items():
            save_file({name: self.tensors[name] for name in names}, folder / file)
        yield
        subprocess.run([BINARY, "push", REPO, folder], stdout=subprocess.DEVNULL, check=True)


class FilesServer(Server):
    def receive(self, step):
        if step == 0:
            self.pull = at_exit.enter_context(subprocess.Popen([BINARY, "pull", REPO, "--follow", "--local-dir", HOME / "model"], stdout=subprocess.PIPE))
            at_exit.callback(self.pull.terminate)
        assert self.pull.stdout and self.pull.stdout.readline()
        yield
        for name, tensor in tensors_in(HOME / "model").items():
            self.model[name].copy_(tensor)


class DeltaTrainer(Trainer):
    def send(self, step):
        if step == 0:
            self.hub, self.last = HfApi(), {name: tensor.clone() for name, tensor in self.tensors.items()}
            self.hub.create_bucket(REPO)
        delta = {} if step else self.last
        for name, tensor in self.tensors.items() if step else ():
            indices = torch.from_numpy((flat(tensor).numpy() != flat(self.last[name]).numpy()).nonzero()[0])  # quicker than torch
            values = flat(tensor)[indices]
            flat(self.last[name])[indices] = values
            delta |= {f"{name}.indices": indices.int(), f"{name}.values": values}
        yield
        self.hub.batch_bucket_files(REPO, add=[(save(delta), str(step))])


class DeltaServer(Server):
    def receive(self, step):
        if step == 0:
            self.hub = HfApi()
        self.hub.download_bucket_files(REPO, [(str(step), HOME / "delta")])
        delta = load_file(HOME / "delta")
        (HOME / "delta").unlink()
        yield
        for name, tensor in self.model.items():
            if step:
                flat(tensor)[delta[f"{name}.indices"]] = delta[f"{name}.values"]
            else:
                tensor.copy_(delta[name])


class MemoryTrainer(Trainer):
    def send(self, step):
        if step == 0:
            self.publisher = at_exit.enter_context(granary.Publisher(REPO, early=WAY == "early"))
        pending = self.publisher.publish(self.tensors, step)
        yield
        pending.result()
        yield pending.seconds


class MemoryServer(Server):
    def receive(self, step):
        if step == 0:
            self.follower = at_exit.enter_context(granary.Follower(REPO, name=HOME.name))
        update = next(self.follower)
        yield
        update.apply(self.model)

    def check(self, folder):
        """Also gives the follower's most memory since the last call, without its program's."""
        process = Path(f"/proc/{self.follower.pid}")
        kilobytes = {line.split(":")[0]: int(line.split()[1]) for line in (process / "status").read_text().splitlines() if line.endswith("kB")}
        (process / "clear_refs").write_text("5")
        return super().check(folder) | {"peak": 1024 * (kilobytes["VmHWM"] - kilobytes["RssFile"])}


EarlyTrainer, EarlyServer = MemoryTrainer, MemoryServer


def main():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    actor = globals()[WAY.title() + ROLE.title()]()
    with at_exit:
        for line in sys.stdin:
            command, argument = line.rstrip("\n").split(" ", 1)
            print(json.dumps(getattr(actor, command)(argument)), flush=True)


if __name__ == "__main__":
    main()
