"""What the ranks of a group tell one another about a step. It goes through the group's store, so that a rank that has failed need not take part."""

import contextlib
import hashlib
import uuid
from datetime import timedelta

import torch.distributed as dist

from ._errors import GranaryError, TensorError

_ALL_HAVE_COME = "all have come"
_MUST_AGREE = "the ranks must publish the same names, types and shapes, in the same order, and shard them alike"


class Ranks:
    def __init__(self, group: dist.ProcessGroup, timeout: float) -> None:
        """All ranks call this."""
        names = [uuid.uuid4().hex]
        dist.broadcast_object_list(names, group=group, group_src=0)
        self.run = names[0]  # differs between a job's attempts
        self._rank, self._store = group.rank(), group.get_group_store()
        self._size, self._timeout = group.size(), timeout
        self._meetings: dict[str, int] = {}  # how many this rank has had, in each step since the last commit

    def agree(self, step: str, layout: str) -> None:
        """Follows a step's last tensor."""
        self._call_off_meeting(step, _MUST_AGREE)
        self._compare(f"granary/{step}/layout", layout)

    def meet(self, step: str, collective: object) -> None:
        """Precedes each collective, which it describes.

        That would wait for a rank that has failed, and then take that one's next for its partner. With other sizes, gloo would abort the process.
        """
        key = self._next_meeting(step)
        self._compare(f"{key}/about", hashlib.sha256(repr(collective).encode()).hexdigest())
        if self._store.add(f"{key}/come", 1) == self._size:
            self._store.compare_set(key, "", _ALL_HAVE_COME)
        with contextlib.suppress(dist.DistStoreError):
            self._store.wait([key], timedelta(seconds=self._timeout))
        if (outcome := self._store.compare_set(key, "", f"some rank has not come within {self._timeout:g} s").decode()) != _ALL_HAVE_COME:
            raise GranaryError(f"nothing was committed, since {outcome}")
        self._meetings[step] += 1

    def report_failure(self, step: str, why: BaseException) -> None:
        failure = f"rank {self._rank} failed: {str(why) or repr(why)}"
        self._store.compare_set(f"granary/{step}/failure", "", failure)
        self._call_off_meeting(step, failure)

    def report_skipping(self, step: str) -> None:
        """Precedes the failure of a rank that leaves a step out only to raise the error of the step before."""
        self._store.set(f"granary/{step}/skipped", "")

    def was_skipped(self, step: str) -> bool:
        return bool(self._store.check([f"granary/{step}/skipped"]))

    def failure(self, step: str) -> str | None:
        """Returns the first that a rank has reported."""
        key = f"granary/{step}/failure"
        return self._store.get(key).decode() if self._store.check([key]) else None

    def forget(self) -> None:
        """Follows a commit, by which all ranks have also left the steps that failed before it."""
        steps, self._meetings = self._meetings, {}
        for step, had in steps.items() if self._rank == 0 else ():
            for key in ["layout", "failure", "skipped", *(f"meeting {n}{part}" for n in range(had + 1) for part in ["", "/about", "/come"])]:
                self._store.delete_key(f"granary/{step}/{key}")

    def _compare(self, key: str, own: str) -> None:
        if self._store.compare_set(key, "", own).decode() != own:
            raise TensorError(_MUST_AGREE)

    def _next_meeting(self, step: str) -> str:
        return f"granary/{step}/meeting {self._meetings.setdefault(step, 0)}"

    def _call_off_meeting(self, step: str, why: str) -> None:
        self._store.compare_set(self._next_meeting(step), "", why)
