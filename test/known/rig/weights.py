"""Checkpoints that look trained to the hub, so that it stores each next one as a patch. Needs no numpy."""

import itertools
import json
import os
import random
import struct

_HIGH = bytes((0x3A + i % 4) | (i & 0x80) for i in range(256))  # signs and exponents of small bf16 weights


def first(size, seed=0):
    """Returns `size` bytes of bf16 weights."""
    data = bytearray(random.Random(seed).randbytes(size))
    data[1::2] = data[1::2].translate(_HIGH)
    return bytes(data)


def trained(data, seed, share=0.02):
    """Returns the weights after a step that moves `share` of them by one unit in the last place."""
    draw, data = random.Random(seed), bytearray(data)
    count = len(data) // 2
    for _ in range(int(count * share)):
        at = 2 * int(draw.random() * count)
        data[at] += 1 if data[at] == 0 or (data[at] < 255 and draw.random() < 0.5) else -1
    return bytes(data)


def safetensors(data, tensors=8, prefix="layers", **metadata):
    """Returns a .safetensors file that holds the weights."""
    each = len(data) // 2 // tensors * 2
    ends = [*range(0, each * tensors, each), len(data)]
    header = {
        f"{prefix}.{i}.weight": {"dtype": "BF16", "shape": [(b - a) // 2], "data_offsets": [a, b]}
        for i, (a, b) in enumerate(itertools.pairwise(ends))
    }
    text = json.dumps({"__metadata__": {"format": "pt", **metadata}, **header}).encode()
    text += b" " * (-len(text) % 8)
    return struct.pack("<Q", len(text)) + text + data


def step(data, seed, share=0.02):
    """Returns bf16 weights of which a share has moved by one unit in the last place."""
    moves = bytearray(len(data))
    moves[::2] = random.Random(f"step {seed}").randbytes(len(data) // 2).translate(bytes(i < 256 * share for i in range(256)))
    return (int.from_bytes(data, "little") ^ int.from_bytes(moves, "little")).to_bytes(len(data), "little")


def cut(names, data):
    """Deals weights into tensors of one size."""
    each = len(data) // len(names)
    return [(name, data[i * each : (i + 1) * each]) for i, name in enumerate(names)]


def save(tensors):
    """Returns a .safetensors file with the bf16 tensors in the given order."""
    header, at = {}, 0
    for name, data in tensors:
        header[name] = {"dtype": "BF16", "shape": [len(data) // 2], "data_offsets": [at, at + len(data)]}
        at += len(data)
    text = json.dumps(header, separators=(",", ":")).encode()
    text += b" " * (-len(text) % 8)
    return struct.pack("<Q", len(text)) + text + b"".join(data for _, data in tensors)


def one_tensor(data, name="w"):
    return save([(name, data)])


def versions(size, count, seed=0, share=0.02):
    """Returns the .safetensors files of a run's first steps."""
    data, files = first(size, seed), []
    for i in range(count):
        files.append(safetensors(data, prefix=f"layers{seed}"))
        data = step(data, (seed, i), share)
    return files


def run_of(steps, size=2 << 20, seed=0):
    """Returns the files of a run's checkpoints."""
    data, out = first(size, seed), []
    for i in range(steps):
        out.append(safetensors(data))
        data = trained(data, seed * 1000 + i + 1)
    return out


def tensors(size=400 << 10):
    """Returns a valid .safetensors file that resembles no other."""
    return safetensors(os.urandom(size))


class Weights:
    """bf16 weights, of which each step moves a share by one unit."""

    def __init__(self, size, seed=1):
        self.random, self.count, self.name = random.Random(seed), size // 2, f"w{seed}"
        self.high = self.random.randbytes(self.count).translate(bytes(i & 0x80 | 0x3B + i % 3 for i in range(256)))
        self.low = self.random.randbytes(self.count)

    def step(self, share=0.02):
        moves = self.random.randbytes(self.count).translate(bytes(i < 256 * share for i in range(256)))
        self.low = (int.from_bytes(self.low, "little") ^ int.from_bytes(moves, "little")).to_bytes(self.count, "little")
        return self

    def file(self):
        data = bytearray(2 * self.count)
        data[0::2], data[1::2] = self.low, self.high
        return save([(self.name, bytes(data))])
