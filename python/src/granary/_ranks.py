"""What the ranks of a group tell one another about a step. It goes through the group's store, so that no rank waits for another."""

import uuid

import torch.distributed as dist

from ._errors import TensorError


class Ranks:
    def __init__(self, group: dist.ProcessGroup) -> None:
        """All ranks call this."""
        names = [uuid.uuid4().hex]
        dist.broadcast_object_list(names, group=group, group_src=0)
        self.run = names[0]  # differs between a job's attempts
        self._rank, self._store = group.rank(), group.get_group_store()

    def agree(self, step: str, layout: str) -> None:
        if self._store.compare_set(f"granary/{step}/layout", "", layout).decode() != layout:
            raise TensorError("the ranks must publish the same names, types and shapes, in the same order")

    def report_failure(self, step: str, why: BaseException) -> None:
        self._store.compare_set(f"granary/{step}/failure", "", f"rank {self._rank} failed: {str(why) or repr(why)}")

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
            self._store.delete_key(f"granary/{step}/layout")
