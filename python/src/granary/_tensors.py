"""Takes the tensors that a trainer gives, and finds each its place."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping

import torch
from torch.distributed.tensor import DTensor

from ._errors import TensorError
from ._layout import Entry, Layout

Tensors = Mapping[str, torch.Tensor] | Iterable[tuple[str, torch.Tensor]]


class Planner:
    """Keeps the last layout, since working one out takes longer than copying a small tensor."""

    def __init__(self, ranks: int, dtype: torch.dtype | None) -> None:
        self._ranks, self._dtype = ranks, dtype
        self._last = Layout(ranks)

    def plan_all(self, pairs: Iterable[tuple[str, torch.Tensor]]) -> tuple[Layout, list[torch.Tensor]]:
        """Is for tensors that all exist at once. It returns the one for each entry."""
        names, tensors = [], []
        for name, tensor in pairs:
            _check(name, tensor)
            names.append(name)
            tensors.append(tensor)
        names, tensors, aliases = _without_ties(names, tensors)
        if not (names and len(names) == len(self._last.entries) and aliases == self._last.aliases and all(map(self._fits, self._last.entries, names, tensors))):
            layout = Layout(self._ranks)
            for name, tensor in zip(names, tensors, strict=True):
                layout.add(name, self._stored_type(tensor.dtype), tensor.shape, aliases.get(name, ()))
            layout.end_file()
            self._last = layout
        return self._last, tensors

    def plan_each(self, pairs: Iterable[tuple[str, torch.Tensor]]) -> tuple[Layout, Iterator[tuple[Entry, torch.Tensor]]]:
        """Is for a generator, which may reuse its memory for the next tensor, so none is taken to be tied. The layout grows as the result is read."""
        layout = Layout(self._ranks)

        def each() -> Iterator[tuple[Entry, torch.Tensor]]:
            for name, tensor in pairs:
                _check(name, tensor)
                yield layout.add(name, self._stored_type(tensor.dtype), tensor.shape), tensor

        return layout, each()

    def _stored_type(self, dtype: torch.dtype) -> torch.dtype:
        return self._dtype if self._dtype and dtype.is_floating_point and dtype.itemsize > 1 else dtype

    def _fits(self, entry: Entry, name: str, tensor: torch.Tensor) -> bool:
        return entry.name == name and entry.shape == tensor.shape and entry.dtype == self._stored_type(tensor.dtype)


def _check(name: object, tensor: object) -> None:
    if not isinstance(name, str) or not isinstance(tensor, torch.Tensor):
        raise TensorError(f"{name!r:.200} must be a string that names a tensor, and it names a {type(tensor).__name__}")
    if tensor.is_meta or tensor.is_nested or tensor.layout != torch.strided:
        raise TensorError(f"{name!r} is a meta, nested or sparse tensor, which safetensors cannot hold")


def _without_ties(names: list[str], tensors: list[torch.Tensor]) -> tuple[list[str], list[torch.Tensor], dict[str, list[str]]]:
    """Keeps each tensor once, under its first name. It also returns the other names of those that have any."""
    own = [tensor.to_local() if isinstance(tensor, DTensor) else tensor for tensor in tensors]
    addresses = [local.data_ptr() for local in own]
    sharers = Counter(addresses)
    first: dict[object, int] = {}
    aliases: dict[str, list[str]] = {}
    kept = []
    for i, local in enumerate(own):
        if sharers[addresses[i]] > 1:
            view = (local.untyped_storage(), local.storage_offset(), local.stride(), local.is_conj(), local.is_neg(), local.dtype, tensors[i].shape)
            if first.setdefault(view, i) != i:
                aliases.setdefault(names[first[view]], []).append(names[i])
                continue
        kept.append(i)
    return [names[i] for i in kept], [tensors[i] for i in kept], aliases
