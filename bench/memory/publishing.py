"""Times the Python package's Publisher beside saving and pushing files, on the hub that HF_ENDPOINT names.

The weights are random bf16 in the shapes of a transformer's, and 1% of them move in each step. It prints medians in seconds.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
import uuid
from collections import defaultdict
from pathlib import Path

import granary
import torch
from granary._process import PROGRAM

WARMING = 2  # steps that are reported apart, since they are the first in each shared memory


def make_weights(width, layers, device):
    shapes = {"embedding": (32_000, width)}
    for i in range(layers):
        shapes |= {f"{i}.attention.{n}": (width, width) for n in "qkvo"} | {f"{i}.mlp.{n}": (3 * width, width) for n in range(3)} | {f"{i}.norm": (width,)}
    torch.manual_seed(time.time_ns())  # or the hub would have the first version from an earlier run
    return {name: torch.empty(shape, dtype=torch.bfloat16, device=device).normal_(std=0.02) for name, shape in shapes.items()}


def train(weights):
    for tensor in weights.values():
        flat = tensor.view(-1).view(torch.int16)
        flat[torch.randint(len(flat), (len(flat) // 100,), device=flat.device)] += 1
    if torch.cuda.is_initialized():
        torch.cuda.synchronize()


def time_a_copy(weights):
    """Into memory that is ready, and pinned if the weights are on a GPU."""
    copies = [(torch.zeros(t.shape, dtype=t.dtype, pin_memory=t.is_cuda), t) for t in weights.values()]
    times = []
    for _ in range(5):
        train(weights)
        start = time.perf_counter()
        for copy, tensor in copies:
            copy.copy_(tensor, non_blocking=True)
        if torch.cuda.is_initialized():
            torch.cuda.synchronize()
        times.append(time.perf_counter() - start)
    return statistics.median(times)


def memory_of(publisher):
    status = dict(line.split(":") for line in Path(f"/proc/{publisher._process.pid}/status").read_text().splitlines())
    shared = sum(os.fstat(memory.descriptor).st_blocks * 512 for memory in publisher._memories)
    return {"shared_mb": shared / 1e6, "program_mb": int(status["RssAnon"].split()[0]) * 1024 / 1e6}


def from_memory(repo, weights, steps):
    with granary.Publisher(repo) as publisher:
        for step in range(steps):
            train(weights)
            start = time.perf_counter()
            pending = publisher.publish(weights, step)
            paused = time.perf_counter()
            pending.result()
            yield {"pause": paused - start, "commit": time.perf_counter() - start, "sent_mb": pending.sent / 1e6, **pending.seconds, **memory_of(publisher)}


def by_files(repo, weights, steps):
    from safetensors.torch import save_file

    with tempfile.TemporaryDirectory() as scratch:
        for step in range(steps):
            train(weights)
            shutil.rmtree(Path(scratch, str(step - 2)), ignore_errors=True)
            start = time.perf_counter()
            os.mkdir(folder := Path(scratch, str(step)))
            save_file(weights, folder / "model.safetensors")
            paused = time.perf_counter()
            pushed = json.loads(subprocess.run([PROGRAM, "push", repo, folder, "--json"], stdout=subprocess.PIPE, check=True).stdout)
            yield {"pause": paused - start, "commit": time.perf_counter() - start, "sent_mb": pushed["bytes"]["sent"] / 1e6, **pushed["seconds"]}


def report(title, steps):
    columns = defaultdict(list)
    for step in steps:
        for name, value in step.items():
            columns[name].append(value)
    print(f"{title:>24}:", *(f"{name} {statistics.median(values):.3f}" for name, values in columns.items()), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--width", type=int, default=768)
    parser.add_argument("--layers", type=int, default=14)
    parser.add_argument("--steps", type=int, default=11)
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--ways", nargs="+", default=["from_memory", "by_files"], choices=["from_memory", "by_files"])
    args = parser.parse_args()
    for way in args.ways:
        weights, repo = make_weights(args.width, args.layers, args.device), f"bench-{uuid.uuid4().hex[:8]}"
        print(f"{way}: {sum(t.nbytes for t in weights.values()) / 1e6:.0f} MB, which one copy takes {time_a_copy(weights):.3f} for")
        steps = list(globals()[way](repo, weights, WARMING + args.steps))
        for i in range(WARMING):
            report(f"step {i}", [steps[i]])
        report("later steps", steps[WARMING:])
        if way == "from_memory":
            report("after a restart", from_memory(repo, weights, 1))


if __name__ == "__main__":
    main()
