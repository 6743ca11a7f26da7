"""Brings the rows of FSDP's tensors to the ranks that own their files.

One exchange serves a file of each rank, so all links are busy at once, and each byte crosses once. `full_tensor` would send it to every rank.
"""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property

import torch
import torch.distributed as dist
from torch.distributed.tensor import DTensor, Replicate, Shard

from ._errors import TensorError
from ._layout import Entry


@dataclass
class _Rows:
    entry: Entry
    holders: list[int]  # the rank that has each of the tensor's chunks
    own: torch.Tensor | None  # this rank's chunk, as bytes

    @cached_property
    def stride(self) -> int:
        """Chunks are cut as torch.chunk does, so the last may be short or empty."""
        rows = self.entry.shape[0]
        return math.ceil(rows / len(self.holders)) * (self.entry.size // max(rows, 1))

    def size_of(self, chunk: int) -> int:
        return max(min(self.stride, self.entry.size - chunk * self.stride), 0)

    def chunks(self) -> Iterator[tuple[int, int, int]]:
        """Yields each chunk's holder, offset and size."""
        for i, holder in enumerate(self.holders):
            yield holder, i * self.stride, self.size_of(i)


class Exchange:
    """Every rank of the group makes the same calls."""

    def __init__(self, group: dist.ProcessGroup, meet: Callable[[object], None]) -> None:
        self.meet = meet  # with the other ranks, before each collective
        self._group, self._rank = group, group.rank()
        self._ranks = {rank: i for i, rank in enumerate(dist.get_process_group_ranks(group))}
        self._holders: dict[object, list[int] | None] = {}
        self._waiting: list[_Rows] = []
        self._device = "cpu"

    def takes(self, tensor: DTensor) -> bool:
        """Reports whether the tensor is split only by rows, on a mesh of exactly the group's ranks. It may be replicated too."""
        key = (tensor.device_mesh, tensor.placements)
        if key not in self._holders:
            split = [p for p in tensor.placements if not isinstance(p, Replicate)]
            ranks = tensor.device_mesh.mesh
            self._holders[key] = None
            if split == [Shard(0)] and type(split[0]) is Shard and set(ranks.flatten().tolist()) == set(self._ranks):
                first_replica = ranks[tuple(0 if isinstance(p, Replicate) else slice(None) for p in tensor.placements)]
                self._holders[key] = [self._ranks[rank] for rank in first_replica.tolist()]
        return self._holders[key] is not None

    def add(self, entry: Entry, tensor: DTensor, lasts: bool) -> None:
        """Unless the tensor lasts unchanged until `run`, its rows are copied."""
        holders = self._holders[tensor.device_mesh, tensor.placements]
        assert holders
        self._device, own = tensor.device_mesh.device_type, None
        if self._rank in holders:
            own = tensor.to_local().to(self._device, entry.dtype, copy=not lasts).contiguous().view(-1).view(torch.uint8)
        rows = _Rows(entry, holders, own)
        if own is not None and own.numel() != rows.size_of(holders.index(self._rank)):
            raise TensorError(f"{entry.name!r} has the shape {list(entry.shape)}, so rank {self._rank} cannot have {list(tensor.to_local().shape)} of it")
        self._waiting.append(rows)

    def run(self) -> list[tuple[int, torch.Tensor]]:
        """Returns the bytes that are for this rank's files, with their addresses. The files must have ended."""
        waiting, self._waiting = sorted(self._waiting, key=lambda rows: rows.entry.file.owner), []
        if not waiting:
            return []
        pieces, sent, parts = [], [0] * len(self._ranks), [torch.empty(0, dtype=torch.uint8, device=self._device)]
        coming: list[list[tuple[int, int]]] = [[] for _ in self._ranks]
        for rows in waiting:
            if rows.entry.file.owner == self._rank:
                for holder, offset, size in rows.chunks():
                    if holder != self._rank:
                        coming[holder].append((rows.entry.address + offset, size))
                    elif rows.own is not None:
                        pieces.append((rows.entry.address + offset, rows.own))
            elif rows.own is not None:
                sent[rows.entry.file.owner] += rows.own.numel()
                parts.append(rows.own)
        counts = [sum(size for _, size in chunks) for chunks in coming]
        received, sending = torch.empty(sum(counts), dtype=torch.uint8, device=self._device), torch.cat(parts)
        self.meet([(rows.entry.name, rows.entry.dtype, rows.entry.shape, rows.entry.file.owner, rows.holders) for rows in waiting])
        dist.all_to_all_single(received, sending, counts, sent, group=self._group)
        in_order = [chunk for chunks in coming for chunk in chunks]
        return pieces + list(zip([address for address, _ in in_order], received.split([size for _, size in in_order]), strict=True))
