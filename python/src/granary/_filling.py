"""Copies one step's tensors into shared memory, and announces each of this rank's files as soon as it is whole."""

import hashlib
import os
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping

import torch
from torch.distributed.tensor import DTensor

from ._errors import TensorError
from ._layout import INDEX, Entry, File, Layout
from ._memory import Memory
from ._sharded import Exchange

Tensors = Mapping[str, torch.Tensor] | Iterable[tuple[str, torch.Tensor]]
Whole = dict[str, str | int]  # a file, as the program is told of it


def _checked(pairs: Iterable[tuple[str, torch.Tensor]]) -> Iterator[tuple[str, torch.Tensor]]:
    for name, tensor in pairs:
        if not isinstance(name, str) or not isinstance(tensor, torch.Tensor):
            raise TensorError(f"{name!r:.200} must be a string that names a tensor, and it names a {type(tensor).__name__}")
        if tensor.is_meta or tensor.is_nested or tensor.layout != torch.strided:
            raise TensorError(f"{name!r} is a meta, nested or sparse tensor, which safetensors cannot hold")
        yield name, tensor


def _without_ties(pairs: Iterable[tuple[str, torch.Tensor]]) -> Iterable[tuple[str, torch.Tensor, list[str]]]:
    """Gives each tensor once, with its first name and its others."""
    found: dict[object, tuple[str, torch.Tensor, list[str]]] = {}
    for name, tensor in pairs:
        local = tensor.to_local() if isinstance(tensor, DTensor) else tensor
        view = (local.untyped_storage(), local.storage_offset(), local.stride(), local.is_conj(), local.is_neg(), tensor.shape, tensor.dtype)
        if view in found:
            found[view][2].append(name)
        else:
            found[view] = (name, tensor, [])
    return found.values()


def _copying_takes_all_cores(tensors: Iterable[torch.Tensor]) -> bool:
    """A push beside such a copy ends no sooner, and makes the pause ten times as long, since torch's threads wait for one another after each tensor."""
    return torch.get_num_threads() >= max(len(os.sched_getaffinity(0)) // 2, 2) and all(tensor.is_cpu for tensor in tensors)


class Filling:
    def __init__(
        self, memory: Memory, announce: Callable[[list[Whole]], None], rank: int, ranks: int, exchange: Exchange | None, dtype: torch.dtype | None
    ) -> None:
        self._memory, self._announce, self._rank, self._ranks, self._exchange, self._dtype = memory, announce, rank, ranks, exchange, dtype
        self._layout = Layout(ranks)
        self._unplaced: list[tuple[Entry, torch.Tensor]] = []
        self._ended: list[File] = []  # and perhaps waiting for other ranks' rows
        self._files: list[tuple[int, int]] = []  # the stretches of memory that are in use
        self._tensors: list[tuple[int, int]] = []
        self._digest = hashlib.sha256()
        self._whole: list[Whole] = []  # and not yet announced
        self._waits = False  # with all announcements until the end

    @torch.no_grad()
    def fill(self, tensors: Tensors, files: Mapping[str, bytes]) -> tuple[list[Whole], str]:
        """Returns the files that it has not announced, and a digest of the layout, which must be the same on all ranks."""
        pairs = tensors.items() if isinstance(tensors, Mapping) else tensors
        # A generator may reuse its memory for the next tensor. So its tensors are copied at once, and none is taken to be tied.
        lasts = isinstance(pairs, Collection)
        named = _without_ties(_checked(pairs)) if lasts else ((name, tensor, []) for name, tensor in _checked(pairs))
        self._waits = lasts and _copying_takes_all_cores(tensor for _, tensor, _ in named)
        for name, tensor, aliases in named:
            self._add(name, tensor, aliases, lasts)
        if self._layout.open_file:
            self._end_file()
        self._complete_ended()

        # A commit's part needs a file, and parts may share one.
        index = self._layout.index()
        others = {INDEX: index, **files} if self._rank == 0 else {} if self._layout.gives_a_file_to(self._rank) else {INDEX: index}
        for path, content in others.items():
            self._write(path, self._layout.reserve(self._rank, len(content)), content, 0)
        self._memory.keep_only(self._files, self._tensors)
        return self._whole, self._digest.hexdigest()

    def _add(self, name: str, tensor: torch.Tensor, aliases: list[str], lasts: bool) -> None:
        is_cast = tensor.is_floating_point() and tensor.dtype.itemsize > 1
        entry = self._layout.add(name, self._dtype if self._dtype and is_cast else tensor.dtype, tuple(tensor.shape), aliases)
        self._digest.update(repr((name, entry.dtype, entry.shape)).encode())
        if isinstance(tensor, DTensor) and self._exchange and self._exchange.takes(tensor):
            self._exchange.add(entry, tensor, lasts)
        else:
            if isinstance(tensor, DTensor):
                if not self._exchange and tensor.device_mesh.size() > 1:
                    raise TensorError(f"{name!r} is spread over several ranks: give the Publisher their group, and call it on each")
                tensor = tensor.full_tensor()
            if entry.file.owner == self._rank and entry.offset is None:
                self._unplaced.append((entry, tensor if lasts else tensor.clone()))
            elif entry.file.owner == self._rank:
                self._memory.copy(entry.address, tensor, entry.dtype)
        if entry.file.is_full:
            self._end_file()
        if len(self._ended) == self._ranks:
            self._complete_ended()

    def _end_file(self) -> None:
        self._ended.append(self._layout.end_file())
        for entry, tensor in self._unplaced:
            self._memory.copy(entry.address, tensor, entry.dtype)
        self._unplaced.clear()

    def _complete_ended(self) -> None:
        for address, piece in self._exchange.run() if self._exchange else []:
            self._memory.copy(address, piece, torch.uint8)
        for file in self._ended:
            if file.owner == self._rank:
                header = file.header()
                self._memory.wait()
                self._tensors.append((file.address, file.address + file.size))
                self._write(file.path, file.address - len(header), header, file.size)
        self._ended.clear()
        if self._whole and not self._waits:
            self._announce(self._whole)
            self._whole = []

    def _write(self, path: str, address: int, start: bytes, already_there: int) -> None:
        self._memory.write(address, start)
        self._files.append((address, address + len(start) + already_there))
        self._whole.append({"path": path, "offset": address, "size": len(start) + already_there})
