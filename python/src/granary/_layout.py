"""Lays tensors out as safetensors files, one after another as they come.

A place depends only on the names, types and shapes up to it. So every rank works out the same files with no word from the others, and so does each step
and each run of a job. journal/publishing-from-memory.md says why the files have these sizes.
"""

import hashlib
import json
import math
import mmap
import struct
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property

import torch

from ._dtypes import NAMES
from ._errors import TensorError

INDEX = "model.safetensors.index.json"

# A file ends once it has a sixteenth of the bytes before it, within these bounds. Under the lower one, files would share the hub's bundles.
LEAST_FILE, ENOUGH_FOR_A_FILE, GROWTH = 32 << 20, 512 << 20, 16
MOST_TENSORS_IN_A_FILE = 10_000
MOST_NAME_BYTES = 1024
# A header is written last, into the end of this much room before its tensors. The rest of the room takes no memory.
HEADER_ROOM = 96 << 20
_ALIGNMENT = 8


@dataclass(slots=True)
class Entry:
    """A tensor's place in a file."""

    name: str
    dtype: torch.dtype
    shape: tuple[int, ...]
    size: int
    file: "File"
    offset: int | None = None  # among the file's tensors

    @property
    def address(self) -> int:
        """Where it lies in its owner's memory."""
        assert self.offset is not None
        return self.file.address + self.offset

    @property
    def ends_file(self) -> bool:
        return self.file.has_ended and self is self.file.entries[-1]

    def describe(self) -> dict[str, object]:
        assert self.offset is not None
        shape = [*self.shape[:-1], 2 * self.shape[-1]] if NAMES[self.dtype] == "F4" else self.shape
        return {"dtype": NAMES[self.dtype], "shape": shape, "data_offsets": [self.offset, self.offset + self.size]}


@dataclass
class File:
    path: str
    owner: int  # a rank
    address: int  # of its first tensor, in its owner's memory
    enough: int
    entries: list[Entry] = field(default_factory=list)
    aliases: dict[str, str] = field(default_factory=dict)
    size: int = 0  # of its tensors
    placed: int = 0
    has_ended: bool = False

    def place(self, entry: Entry) -> None:
        entry.offset, self.placed = self.placed, self.placed + entry.size

    @cached_property
    def header(self) -> bytes:
        described = {"__metadata__": {**self.aliases, "format": "pt"}} | {entry.name: entry.describe() for entry in self.entries}
        text = json.dumps(described, separators=(",", ":"), ensure_ascii=False).encode()
        text += b" " * (-len(text) % _ALIGNMENT)
        if len(text) + 8 > HEADER_ROOM:
            raise TensorError(f"the names and shapes in {self.path} take over {HEADER_ROOM >> 20} MiB")
        return struct.pack("<Q", len(text)) + text


class Layout:
    """Add the tensors, and then end the last file. It can then serve later steps too."""

    def __init__(self, ranks: int) -> None:
        self.entries: list[Entry] = []
        self.files: list[File] = []
        self.aliases: dict[str, Sequence[str]] = {}
        self.ends = [0] * ranks  # of the files in each rank's memory
        self._size = 0
        self._names: set[str] = set()

    def add(self, name: str, dtype: torch.dtype, shape: tuple[int, ...], aliases: Sequence[str] = ()) -> Entry:
        """The format allows no gaps, so a tensor that would put the next out of alignment gets its offset only when its file ends."""
        for each in [name, *aliases]:
            self._take_name(each)
        if dtype not in NAMES or NAMES[dtype] == "F4" and not shape:
            raise TensorError(f"{name!r} is of {dtype} with the shape {list(shape)}, which safetensors cannot hold")
        if not self.files or self.files[-1].has_ended:
            owner, enough = len(self.files) % len(self.ends), min(max(self._size // GROWTH, LEAST_FILE), ENOUGH_FOR_A_FILE)
            self.files.append(File(f"model-{len(self.files) + 1:05}.safetensors", owner, self.ends[owner] + HEADER_ROOM, enough))
        file = self.files[-1]
        entry = Entry(name, dtype, shape, math.prod(shape) * dtype.itemsize, file)
        self.entries.append(entry)
        file.entries.append(entry)
        file.size, self._size = file.size + entry.size, self._size + entry.size
        if aliases:
            self.aliases[name] = aliases
            file.aliases.update(dict.fromkeys(aliases, name))
        if entry.size % _ALIGNMENT == 0:
            file.place(entry)
        if file.size >= file.enough or len(file.entries) >= MOST_TENSORS_IN_A_FILE:
            self.end_file()
        return entry

    def end_file(self) -> bool:
        """Reports whether the last file was still open."""
        if not self.files:
            raise TensorError("there are no tensors to publish")
        file = self.files[-1]
        if file.has_ended:
            return False
        for entry in sorted((e for e in file.entries if e.offset is None), key=lambda e: -e.dtype.itemsize):
            file.place(entry)
        file.has_ended, self.ends[file.owner] = True, file.address + file.size + -file.size % mmap.PAGESIZE
        return True

    @cached_property
    def index(self) -> bytes:
        paths = {entry.name: entry.file.path for entry in self.entries}
        return json.dumps({"metadata": {"total_size": self._size}, "weight_map": paths}, ensure_ascii=False).encode() + b"\n"

    @cached_property
    def digest(self) -> str:
        return hashlib.sha256(repr([(entry.name, entry.dtype, entry.shape) for entry in self.entries]).encode()).hexdigest()

    def _take_name(self, name: str) -> None:
        if not name.isprintable() or name == "__metadata__" or len(name.encode()) > MOST_NAME_BYTES:
            raise TensorError(f"{name!r:.200} cannot name a tensor: it must be printable, have at most {MOST_NAME_BYTES} bytes, and not be __metadata__")
        if name in self._names:
            raise TensorError(f"two tensors are named {name!r}")
        self._names.add(name)
