"""An update, and putting it into a model. internal/client/follow/weights/update.go says what it is made of."""

import contextlib
import math
import mmap
import os
import weakref
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple

import torch

from ._dtypes import DTYPES
from ._errors import GranaryError, TensorError

# Elements are moved as integers of their width, since torch can scatter few of its other types.
_BITS = {1: torch.uint8, 2: torch.int16, 4: torch.int32, 8: torch.int64}
_POPULATE_READ = 22  # Linux's MADV_POPULATE_READ


class _Change(NamedTuple):
    dtype: torch.dtype
    shape: torch.Size
    indices: torch.Tensor | None
    bits: torch.Tensor  # flat
    is_lent: bool


class Update:
    """All that has changed since the last update that was applied. It can be used until the Follower is asked for the next.

    The first has every tensor. So has one in which any tensor's name, shape or type has changed.
    """

    commit: str
    step: int | None
    """The number after "step" in the commit's title, if there is one."""
    shapes: dict[str, torch.Size]
    """The whole shape of each tensor that has changed."""

    def __init__(self, message: Mapping[str, Any], descriptors: list[int], say: Callable[..., None], borrow: Callable[[], bool]) -> None:
        self.commit, self.step = message["commit"], int(message["step"]) if message["step"] else None
        self._say, self._borrow = say, borrow
        self._is_lent: bool = message["lent"]
        self._is_applied = False
        self._has_left_a_model_behind = False  # It has been applied, and a further use has not ended.
        self._aliases: dict[str, str] = message["aliases"]
        self._unchanged: list[str] = message.get("unchanged", [])
        files = _map_all(descriptors)
        changes = {change["name"]: _read_change(change, files[change["file"]]) for change in message["changes"]}
        self._changes: dict[str, _Change] | None = changes
        _updates.add(self)
        self.shapes = {name: change.shape for name, change in changes.items()}

    def __repr__(self) -> str:
        return f"Update(commit={self.commit!r}, step={self.step})"

    def apply(self, model: torch.nn.Module | Mapping[str, torch.Tensor]) -> None:
        """Changes the model's tensors where they are. If one is missing, or has another shape or type, it raises TensorError and changes none."""
        try:
            changes = self._hold()
            pairs = self._match(changes, self._tensors_of(model) if isinstance(model, torch.nn.Module) else model)
        except TensorError as refusal:
            self._say(do="refused", why=str(refusal))
            raise
        with torch.inference_mode():
            for target, change in pairs:
                _put(target, change)
        for device in {target.device for target, _ in pairs if target.is_cuda}:
            torch.cuda.synchronize(device)
        self._finish()

    def changes(self) -> Iterator[tuple[str, torch.Tensor | None, torch.Tensor]]:
        """Yields (name, indices, values) on the CPU. The update counts as applied once all have been taken.

        The indices are distinct and rising, and are into the flattened tensor. If they are None, the values are the whole tensor.
        """
        for name, change in self._hold().items():
            self._hold()  # The caller may have done anything since the last.
            values = (change.bits.clone() if change.is_lent else change.bits).view(change.dtype)
            yield name, change.indices, values.view(change.shape) if change.indices is None else values
        self._finish()

    def _current(self) -> dict[str, _Change]:
        if self._changes is None:
            raise GranaryError(f"The update to commit {self.commit} is out of date: its Follower has been asked for the next, or closed.")
        return self._changes

    def _hold(self) -> dict[str, _Change]:
        """Returns the changes. Those that are lent from the follower's own copy stay as they are until _finish."""
        changes = self._current()
        self._has_left_a_model_behind |= self._is_applied
        if self._is_applied and self._is_lent and not self._borrow():
            raise GranaryError(f"The update to commit {self.commit} has been applied, and its tensors have since been overwritten by a later commit's.")
        self._is_applied = False
        return changes

    def _finish(self) -> None:
        self._current()
        self._is_applied, self._has_left_a_model_behind = True, False
        self._say(do="applied")

    def _retire(self) -> None:
        self._changes = None
        if self._has_left_a_model_behind:
            self._say(do="missed")

    def _tensors_of(self, module: torch.nn.Module) -> dict[str, torch.Tensor]:
        """A state_dict may make its tensors anew at each call, and writing to those would not change the module."""
        targets = module.state_dict(keep_vars=True)
        doubtful = [name for name in [*self.shapes, *self._aliases] if not isinstance(found := targets.get(name), torch.nn.Parameter) and _is_plain(found)]
        again = module.state_dict(keep_vars=True) if doubtful else {}
        for name in doubtful:
            if _place(again[name]) != _place(targets[name]):
                raise TensorError(f"The model's state_dict has only a copy of {name!r}. Use changes(), or give apply the tensors themselves.")
        return targets

    def _match(self, changes: Mapping[str, _Change], targets: Mapping[str, torch.Tensor]) -> list[tuple[torch.Tensor, _Change]]:
        """Pairs each change with the tensors that have its name, or a name that is tied to that."""
        names = {name: [name] for name in [*changes, *self._unchanged]}
        for alias, name in self._aliases.items():
            names.get(name, []).append(alias)
        pairs: dict[object, tuple[str, torch.Tensor, _Change]] = {}
        for name, change in changes.items():
            found = {known: targets[known] for known in names[name] if known in targets}
            if not found:
                raise TensorError(f"Commit {self.commit[:12]} has the tensor {name!r}, and the model does not.")
            for known, target in found.items():
                _check_fit(known, target, change)
                first = pairs.setdefault(_place(target), (known, target, change))
                _check_tie(*first, known, change)
        for name in self._unchanged:
            for known in names[name]:
                if _is_plain(targets.get(known)) and (tied := pairs.get(_place(targets[known]))):
                    _check_tie(*tied, known, None)
        return [(target, change) for _, target, change in pairs.values()]


_updates: weakref.WeakSet[Update] = weakref.WeakSet()


def _drop_updates() -> None:
    for inherited in list(_updates):
        inherited._changes = None


# A forked worker would otherwise keep a whole copy of the weights for as long as it lives.
os.register_at_fork(after_in_child=_drop_updates)


def _map_all(descriptors: list[int]) -> list[mmap.mmap]:
    """Closes the descriptors. Writing to a mapping changes only this process's view."""
    try:
        files = [mmap.mmap(descriptor, 0, access=mmap.ACCESS_COPY) for descriptor in descriptors]
    finally:
        for descriptor in descriptors:
            os.close(descriptor)
    with contextlib.suppress(OSError):  # This only keeps page faults out of the pause.
        files[0].madvise(_POPULATE_READ)
    return files


def _read_change(change: Mapping[str, Any], file: mmap.mmap) -> _Change:
    name, dtype, shape, indices = change["name"], DTYPES.get(change["dtype"]), change["shape"], change["indices"]
    if dtype is None:
        raise TensorError(f"The tensor {name!r} has the type {change['dtype']}, which this torch lacks.")
    if change["dtype"] == "F4" and shape:
        shape = [*shape[:-1], shape[-1] // 2]
    count = indices["count"] if indices else math.prod(shape)
    if count * dtype.itemsize != change["size"] or min(shape, default=0) < 0:
        raise TensorError(f"The bytes of the tensor {name!r} do not fit its shape and type.")
    bits = _view(file, change["offset"], count, dtype.itemsize)
    return _Change(dtype, torch.Size(shape), _view(file, indices["offset"], count, indices["width"]) if indices else None, bits, change["file"] > 0)


def _view(file: mmap.mmap, offset: int, count: int, width: int) -> torch.Tensor:
    return torch.frombuffer(file, dtype=_BITS[width], count=count, offset=offset) if count else torch.empty(0, dtype=_BITS[width])


def _is_plain(target: object) -> bool:
    return isinstance(target, torch.Tensor) and type(target.data) is torch.Tensor and not target.is_meta and target.layout == torch.strided


def _place(target: torch.Tensor) -> object:
    """Is the same for tensors that are tied."""
    return target.device, target.data_ptr(), target.dtype, target.shape, target.stride()


def _check_tie(name: str, target: torch.Tensor, change: _Change, other_name: str, other: _Change | None) -> None:
    """A commit may have the two names apart, but they must then come out equal."""
    if other is change or other and _is_same(change.indices, other.indices) and torch.equal(change.bits, other.bits):
        return
    ours, theirs = (target.detach().view(change.bits.dtype).clone() for _ in range(2))
    _put(ours, change)
    if other:
        _put(theirs, other)
    if not torch.equal(ours, theirs):
        raise TensorError(f"The model ties {other_name!r} to {name!r}, and they differ in the commit.")


def _is_same(a: torch.Tensor | None, b: torch.Tensor | None) -> bool:
    return a is b if a is None or b is None else torch.equal(a, b)


def _check_fit(name: str, target: torch.Tensor, change: _Change) -> None:
    if not _is_plain(target):
        raise TensorError(f"The model's {name!r} is not a plain tensor in memory. Use changes() for one that is sharded or packed.")
    if target.shape != change.shape or target.dtype != change.dtype:
        raise TensorError(f"The tensor {name!r} is {change.dtype} {list(change.shape)} in the commit, and {target.dtype} {list(target.shape)} in the model.")
    if target.is_conj() or target.is_neg() or any(stride == 0 and length > 1 for stride, length in zip(target.stride(), target.shape, strict=True)):
        raise TensorError(f"The model's {name!r} is a view that cannot be written to.")


def _put(target: torch.Tensor, change: _Change) -> None:
    bits = target.detach().view(change.bits.dtype)
    if change.indices is None:
        bits.copy_(change.bits.view(change.shape))
        return
    indices, values = change.indices.to(target.device).long(), change.bits.to(target.device)
    if torch.are_deterministic_algorithms_enabled():  # put_ is quicker, but cannot know that the indices are distinct.
        bits.index_put_(torch.unravel_index(indices, change.shape), values)
    else:
        bits.put_(indices, values)
