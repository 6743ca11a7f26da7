"""Copies one step's tensors into shared memory, and announces each of this rank's files as soon as it is whole."""

import os
from collections.abc import Callable, Iterable, Mapping

import torch
from torch.distributed.tensor import DTensor

from ._errors import TensorError
from ._layout import INDEX, Entry, File
from ._memory import Memory
from ._sharded import Exchange
from ._tensors import Planner, Tensors

# These have all their tensors at once. Anything else may make each when it is asked, in the memory of the one before.
_HOLDERS: tuple[type, ...] = (list, tuple, type({}.items()))
Whole = dict[str, str | int]  # a file, as the program is told of it


def _copying_takes_all_cores(tensors: Iterable[torch.Tensor]) -> bool:
    """A push beside such a copy ends no sooner, and makes the pause many times as long, since torch's threads wait for one another after each tensor."""
    cores = len(os.sched_getaffinity(0))
    return torch.get_num_threads() >= max(cores // 2, min(cores, 2)) and all(tensor.is_cpu for tensor in tensors)


class Filling:
    def __init__(self, memory: Memory, announce: Callable[[list[Whole]], None], rank: int, ranks: int, exchange: Exchange | None) -> None:
        self._memory, self._announce, self._rank, self._ranks, self._exchange = memory, announce, rank, ranks, exchange
        self._unplaced: list[tuple[Entry, torch.Tensor]] = []
        self._ended: list[File] = []  # and perhaps waiting for other ranks' rows
        self._whole: list[Whole] = []  # and not yet announced
        self._waits = False  # with all announcements until the end
        self._files: list[tuple[int, int]] = []  # the stretches of memory that are in use
        self._tensors: list[tuple[int, int]] = []

    @torch.no_grad()
    def fill(self, planner: Planner, tensors: Tensors, files: Mapping[str, bytes]) -> tuple[list[Whole], str]:
        """Returns the files that it has not announced, and a digest of the layout, which must be the same on all ranks."""
        pairs = tensors.items() if isinstance(tensors, Mapping) else tensors
        placed: Iterable[tuple[Entry, torch.Tensor]]
        if lasts := isinstance(pairs, _HOLDERS):
            layout, kept = planner.plan_all(pairs)
            placed, self._waits = zip(layout.entries, kept, strict=True), _copying_takes_all_cores(kept)
        else:
            layout, placed = planner.plan_each(pairs)
        for entry, tensor in placed:
            self._add(entry, tensor, lasts)
            if entry.ends_file:
                self._end(entry.file)
        if layout.end_file():
            self._end(layout.files[-1])
        self._complete_ended()

        # A commit's part needs a file, and parts may share one.
        others = {INDEX: layout.index, **files} if self._rank == 0 else {} if self._rank < len(layout.files) else {INDEX: layout.index}
        address = layout.ends[self._rank]
        for path, content in others.items():
            self._write(path, address, content, 0)
            address += len(content)
        self._memory.keep_only(self._files, self._tensors)
        return self._whole, layout.digest

    def _add(self, entry: Entry, tensor: torch.Tensor, lasts: bool) -> None:
        if isinstance(tensor, DTensor):
            if self._exchange and self._exchange.takes(tensor):
                self._exchange.add(entry, tensor, lasts)
                return
            if self._exchange:
                self._exchange.meet((entry.name, tensor.dtype, entry.shape, tensor.placements))
            elif tensor.device_mesh.size() > 1:
                raise TensorError(f"{entry.name!r} is spread over several ranks: give the Publisher their group, and call it on each")
            tensor = tensor.full_tensor()
        if entry.file.owner == self._rank and entry.offset is None:
            self._unplaced.append((entry, tensor.clone()))
        elif entry.file.owner == self._rank:
            self._memory.copy(entry.address, tensor, entry.dtype)

    def _end(self, file: File) -> None:
        for entry, tensor in self._unplaced:
            self._memory.copy(entry.address, tensor, entry.dtype)
        self._unplaced.clear()
        self._ended.append(file)
        if len(self._ended) == self._ranks:
            self._complete_ended()

    def _complete_ended(self) -> None:
        for address, piece in self._exchange.run() if self._exchange else []:
            self._memory.copy(address, piece, torch.uint8)
        for file in self._ended:
            if file.owner == self._rank:
                self._tensors.append((file.address, file.address + file.size))
                self._write(file.path, file.address - len(file.header), file.header, file.size)
        self._ended.clear()
        if self._whole and not self._waits:
            self._memory.wait()
            self._announce(self._whole)
            self._whole = []

    def _write(self, path: str, address: int, start: bytes, already_there: int) -> None:
        self._memory.write(address, start)
        self._files.append((address, address + len(start) + already_there))
        self._whole.append({"path": path, "offset": address, "size": len(start) + already_there})
