"""Commits a trainer's tensors from memory. internal/client/publish is the other end, and lists the messages."""

import contextlib
import functools
import logging
import os
import select
import threading
import weakref
from collections.abc import Mapping
from concurrent import futures
from types import TracebackType

import torch
import torch.distributed as dist
from typing_extensions import Self

from ._errors import GranaryError, ProcessDied
from ._filling import Filling, Whole
from ._layout import INDEX
from ._memory import Memory
from ._process import Process
from ._ranks import Ranks
from ._sharded import Exchange
from ._tensors import Planner, Tensors

_MOST_RANKS = 1024
_MILLISECONDS_BETWEEN_LOOKS = 500  # at whether another rank has failed
_log = logging.getLogger("granary")


class Pending(futures.Future[str]):
    """A step on its way to the hub. `result` gives the id of its commit, or raises."""

    def __init__(self) -> None:
        super().__init__()
        self.set_running_or_notify_cancel()
        self.sent = 0
        """The bytes that this rank sent, once the step is done."""
        self.seconds: dict[str, float] = {}
        """When each stage ended, as `granary push --json` gives them."""
        self._was_seen = False

    def exception(self, timeout: float | None = None) -> BaseException | None:
        error = super().exception(timeout)
        self._was_seen = True
        return error

    def result(self, timeout: float | None = None) -> str:
        self.exception(timeout)
        return super().result()


class Publisher:
    """Makes a commit of each step that it is given, which replaces all files of the branch. It is for one thread at a time.

    It finds the hub and the token as `hf` does, and creates the repository and the branch if need be.

    group: all of its ranks make the same calls, with the same names and shapes, and each sends a share of the files.
    dtype: floating-point tensors of 16 bits or more are cast to it as they are copied.
    public: a repository that is created can be read by every user.
    early: the branch's followers may fetch each patch before the commit, as with `granary push --early`.
    timeout: the seconds for which a rank that has sent its files waits for the others.
    """

    def __init__(
        self,
        repo: str,
        revision: str = "main",
        group: dist.ProcessGroup | None = None,
        *,
        dtype: torch.dtype | None = None,
        public: bool = False,
        early: bool = False,
        timeout: float = 1800,
    ) -> None:
        self._rank, self._size = (group.rank(), group.size()) if group else (0, 1)
        if self._size > _MOST_RANKS or not 0 < timeout <= 24 * 3600 or dtype and not dtype.is_floating_point:
            raise ValueError(f"a group may have {_MOST_RANKS} ranks, the timeout must be over zero and at most a day, and dtype must be floating-point")
        self._group, self._ranks, self._planner = group, Ranks(group, timeout) if group else None, Planner(self._size, dtype)
        self._steps, self._spare = 0, 0  # The other memory has the last step that was committed.
        self._last: tuple[Pending, threading.Thread] | None = None
        self._memories, self._process = [Memory(), Memory()], Process("publish")
        self._owner = os.getpid()
        self._release = weakref.finalize(self, _release, self._owner, self._process, self._memories)
        self._release.atexit = False
        self._is_pushing = False
        try:
            setup = {"repo": repo, "revision": revision, "public": public, "early": early, "rank": self._rank, "ranks": self._size, "timeout": timeout}
            self._process.send(setup, [memory.descriptor for memory in self._memories])
            if error := self._process.receive()[0].get("error"):
                raise GranaryError(error)
        except BaseException:
            self.close()
            raise

    def publish(self, tensors: Tensors, step: int | None = None, files: Mapping[str, str | bytes] | None = None) -> Pending:
        """Returns once the tensors have been copied. It first waits for the last step, and raises its error if nobody has seen that.

        files: further files of the commit, by their paths. Only rank 0's count.
        """
        if not self._memories:
            raise GranaryError("The Publisher is closed.")
        self._steps += 1
        name = f"{self._ranks.run}-{self._steps}" if self._ranks else ""
        is_settling = False
        try:
            contents = _contents_of(files or {})
            is_settling = True
            self._settle()
            is_settling = False
            last_files = self._copy(name, "Publish weights" if step is None else f"Step {step}", tensors, contents)
        except BaseException as error:
            if self._ranks:
                if is_settling and isinstance(error, GranaryError):
                    self._ranks.report_skipping(name)
                self._ranks.report_failure(name, error)
            raise
        pending = Pending()
        # It is no daemon, so a script that ends without closing still makes its last commit.
        self._last = pending, threading.Thread(target=self._commit, args=(name, last_files, pending), name="granary publisher")
        self._last[1].start()
        return pending

    def close(self) -> None:
        """Waits for the last step as `publish` does, and frees the memory."""
        try:
            self._settle()
        finally:
            self._release()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None) -> None:
        if kind is KeyboardInterrupt:
            self._release()
        else:
            self.close()

    def _copy(self, name: str, title: str, tensors: Tensors, files: Mapping[str, bytes]) -> list[Whole]:
        def announce(whole: list[Whole]) -> None:
            self._process.send({"memory": self._spare, "files": whole})

        if self._is_pushing:  # The wait for its answer was broken off, so it may still be reading the memory.
            self._release()
            raise ProcessDied("The granary process has ended, or was cut off in the middle of a step.")
        exchange = Exchange(self._group, functools.partial(self._ranks.meet, name)) if self._group and self._ranks else None
        filling = Filling(self._memories[self._spare], announce, self._rank, self._size, exchange)
        self._is_pushing = True
        self._process.send({"begin": {"name": name, "title": title}})
        try:
            last_files, layout = filling.fill(self._planner, tensors, files)
            if self._ranks:
                self._ranks.agree(name, layout)
        except BaseException:
            with contextlib.suppress(ProcessDied):
                self._process.send({"abandon": True})
                self._process.receive()
                self._is_pushing = False
                self._memories[self._spare].keep_only([], [])
            raise
        return last_files

    def _commit(self, name: str, last_files: list[Whole], pending: Pending) -> None:
        try:
            self._process.send({"memory": self._spare, "files": last_files, "end": True})
            failure, answers = None, select.poll()
            answers.register(self._process.socket, select.POLLIN)
            while self._ranks and not failure and not answers.poll(_MILLISECONDS_BETWEEN_LOOKS):
                if failure := self._ranks.failure(name):
                    self._process.send({"abandon": True})
                    # This rank has had the earlier error. If it left out the next step to raise this one, the ranks would take turns for ever.
                    pending._was_seen = self._ranks.was_skipped(name)
            outcome, _ = self._process.receive()
            self._is_pushing = False
            if "error" in outcome:
                raise GranaryError(f"nothing was committed, since {failure}" if failure else outcome["error"])
        except Exception as error:  # noqa: BLE001 - the caller gets it
            _log.error("A step was not published: %s", error)
            pending.set_exception(error)
            if self._ranks:
                self._ranks.report_failure(name, error)
        else:
            self._spare, pending.sent, pending.seconds = 1 - self._spare, outcome["bytes"]["sent"], outcome["seconds"]
            pending.set_result(outcome["commit"])
            if self._ranks:
                self._ranks.forget()

    def _settle(self) -> None:
        if self._last and os.getpid() == self._owner:
            pending, thread = self._last
            thread.join()
            self._last = None
            if not pending._was_seen:
                pending.result()


def _release(owner: int, process: Process, memories: list[Memory]) -> None:
    if os.getpid() != owner:  # A forked process has the same pages, and freeing them would turn its parent's step into zeros.
        return
    process.close()
    while memories:
        memories.pop().close()


def _contents_of(files: Mapping[str, str | bytes]) -> dict[str, bytes]:
    for path, content in files.items():
        if not isinstance(path, str) or not isinstance(content, str | bytes):
            raise TypeError(f"files must map paths to strings or bytes, and {path!r} has a {type(content).__name__}")
        # Loaders would take model.safetensors in place of the step.
        if path == INDEX or "/" not in path and path.startswith("model") and path.endswith(".safetensors"):
            raise ValueError(f"{path!r} is a name for the step's own files")
    return {path: content.encode() if isinstance(content, str) else content for path, content in files.items()}
