"""What the ranks of a group tell one another about a step. It goes through the group's store, so that a rank that has failed need not take part."""

import contextlib
import uuid
from datetime import timedelta

import torch.distributed as dist

from ._errors import GranaryError, TensorError

_ALL_HAVE_COME = "all have come"


class Ranks:
    def __init__(self, group: dist.ProcessGroup, timeout: float) -> None:
        """All ranks call this."""
        names = [uuid.uuid4().hex]
        dist.broadcast_object_list(names, group=group, group_src=0)
        self.run = names[0]  # differs between a job's attempts
        self._rank, self._store = group.rank(), group.get_group_store()
        self._size, self._timeout = group.size(), timeout

    def agree(self, step: str, layout: str) -> None:
        if self._store.compare_set(f"granary/{step}/layout", "", layout).decode() != layout:
            raise TensorError("the ranks must publish the same names, types and shapes, in the same order")

    def meet(self, step: str) -> None:
        """Precedes a step's first collective, which would wait for a rank that has failed, and then take that one's next for its partner."""
        key = f"granary/{step}/meeting"
        if self._store.add(f"granary/{step}/come", 1) == self._size:
            self._store.compare_set(key, "", _ALL_HAVE_COME)
        with contextlib.suppress(dist.DistStoreError):
            self._store.wait([key], timedelta(seconds=self._timeout))
        if (outcome := self._store.compare_set(key, "", f"some rank has not come within {self._timeout:g} s").decode()) != _ALL_HAVE_COME:
            raise GranaryError(f"nothing was committed, since {outcome}")

    def report_failure(self, step: str, why: BaseException) -> None:
        for key in "failure", "meeting":
            self._store.compare_set(f"granary/{step}/{key}", "", f"rank {self._rank} failed: {str(why) or repr(why)}")

    def report_skipping(self, step: str) -> None:
        """Precedes the failure of a rank that leaves a step out only to raise the error of the step before."""
        self._store.set(f"granary/{step}/skipped", "")

    def was_skipped(self, step: str) -> bool:
        return bool(self._store.check([f"granary/{step}/skipped"]))

    def failure(self, step: str) -> str | None:
        """Returns the first that a rank has reported."""
        key = f"granary/{step}/failure"
        return self._store.get(key).decode() if self._store.check([key]) else None

    def forget(self, step: str) -> None:
        """Follows the commit."""
        if self._rank == 0:
            for key in "layout", "come", "meeting":
                self._store.delete_key(f"granary/{step}/{key}")
