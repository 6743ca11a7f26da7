"""Lays tensors out as safetensors files, one after another as they come.

A place depends only on the names, types and shapes up to it. So every rank works out the same files with no word from the others, and so does each step
and each run of a job. journal/publishing-from-memory.md says why the files have these sizes.
"""

import json
import math
import mmap
import struct
from dataclasses import dataclass, field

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


@dataclass
class Entry:
    """A tensor's place in a file."""

    name: str
    dtype: torch.dtype
    shape: tuple[int, ...]
    file: "File"
    offset: int | None = None  # among the file's tensors

    @property
    def size(self) -> int:
        return math.prod(self.shape) * self.dtype.itemsize

    @property
    def address(self) -> int:
        """Where it lies in its owner's memory."""
        assert self.offset is not None
        return self.file.address + self.offset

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

    @property
    def is_full(self) -> bool:
        return self.size >= self.enough or len(self.entries) >= MOST_TENSORS_IN_A_FILE

    def place(self, entry: Entry) -> None:
        entry.offset, self.placed = self.placed, self.placed + entry.size

    def header(self) -> bytes:
        described = {"__metadata__": {**self.aliases, "format": "pt"}} | {entry.name: entry.describe() for entry in self.entries}
        text = json.dumps(described, separators=(",", ":"), ensure_ascii=False).encode()
        text += b" " * (-len(text) % _ALIGNMENT)
        if len(text) + 8 > HEADER_ROOM:
            raise TensorError(f"the names and shapes in {self.path} take over {HEADER_ROOM >> 20} MiB")
        return struct.pack("<Q", len(text)) + text


class Layout:
    def __init__(self, ranks: int) -> None:
        self.open_file: File | None = None
        self._ends = [0] * ranks  # of what each rank's memory has
        self._files = 0
        self._size = 0
        self._names: set[str] = set()
        self._paths: dict[str, str] = {}  # of each stored tensor's file

    def add(self, name: str, dtype: torch.dtype, shape: tuple[int, ...], aliases: list[str]) -> Entry:
        """The format allows no gaps, so a tensor that would put the next out of alignment gets its offset only when its file ends."""
        for each in [name, *aliases]:
            self._take_name(each)
        if dtype not in NAMES or NAMES[dtype] == "F4" and not shape:
            raise TensorError(f"{name!r} is of {dtype} with the shape {shape}, which safetensors cannot hold")
        if not self.open_file:
            owner, enough = self._files % len(self._ends), min(max(self._size // GROWTH, LEAST_FILE), ENOUGH_FOR_A_FILE)
            self._files += 1
            self.open_file = File(f"model-{self._files:05}.safetensors", owner, self._ends[owner] + HEADER_ROOM, enough)
        file = self.open_file
        entry = Entry(name, dtype, shape, file)
        file.entries.append(entry)
        file.aliases.update(dict.fromkeys(aliases, name))
        file.size, self._size, self._paths[name] = file.size + entry.size, self._size + entry.size, file.path
        if entry.size % _ALIGNMENT == 0:
            file.place(entry)
        return entry

    def end_file(self) -> File:
        file, self.open_file = self.open_file, None
        assert file
        for entry in sorted((e for e in file.entries if e.offset is None), key=lambda e: -e.dtype.itemsize):
            file.place(entry)
        self.reserve(file.owner, HEADER_ROOM + file.size)
        return file

    def reserve(self, rank: int, size: int) -> int:
        """Returns the address of so many bytes in a rank's memory. No file may be open."""
        address = self._ends[rank]
        self._ends[rank] += size + -size % mmap.PAGESIZE
        return address

    def gives_a_file_to(self, rank: int) -> bool:
        return rank < self._files

    def index(self) -> bytes:
        if not self._paths:
            raise TensorError("there are no tensors to publish")
        return json.dumps({"metadata": {"total_size": self._size}, "weight_map": self._paths}, ensure_ascii=False).encode() + b"\n"

    def _take_name(self, name: str) -> None:
        if not name.isprintable() or name == "__metadata__" or len(name.encode()) > MOST_NAME_BYTES:
            raise TensorError(f"{name!r:.200} cannot name a tensor: it must be printable, have at most {MOST_NAME_BYTES} bytes, and not be __metadata__")
        if name in self._names:
            raise TensorError(f"two tensors are named {name!r}")
        self._names.add(name)
