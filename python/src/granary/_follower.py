"""The Follower. internal/client/follow is the other end of its channel."""

import contextlib
import logging
import os
import select
import socket
import threading
import time
import weakref
from collections.abc import Iterator
from typing import Any

from typing_extensions import Self

from ._errors import GranaryError, ProcessDied
from ._process import Channel, Process
from ._update import Update

_SECONDS_TO_END = 10
_log = logging.getLogger("granary")


class _SharedProcess(Process):
    """A program that other processes may come to need, and that is therefore never killed."""

    def _died(self) -> ProcessDied:
        self._logger.join(1)
        return Channel._died(self) if self._logger.is_alive() else super()._died()

    def let_go(self) -> None:
        """Leaves the program running for other processes, and collects it whenever it ends."""
        threading.Thread(target=self._child.wait, name="granary follower", daemon=True).start()


class Follower:
    """Follows a branch or tag in memory. Iterating waits for each checked version, and ends once the Follower is closed.

    The processes of one user on one machine share the work and the memory, if they have the same token and arguments.
    `name` is what `granary status` calls this server, and `site` and `rack` are as in `granary pull`.
    Use it from one thread at a time. Any thread may close it.
    """

    def __init__(self, repo: str, revision: str = "main", site: str | None = None, *, rack: str | None = None, name: str | None = None) -> None:
        options = {"revision": revision, "site": site, "rack": rack, "name": name}
        self._process = _SharedProcess("python-follower", *(f"--{flag}={value}" for flag, value in options.items() if value is not None), "--", repo)
        self._channel: Channel = self._process
        self._descriptors: list[int] = []  # that have come for the next answer
        self._update: Update | None = None
        self._has_asked = self._is_closed = False
        self._failure: GranaryError | None = None
        try:
            self.pid: int = self._receive()["pid"]
            """That of the granary process that follows."""
        except BaseException:
            self.close()
            raise
        if self._descriptors:  # Another process follows already.
            self._process.close()
            self._channel = Channel(socket.socket(fileno=self._descriptors.pop()))
            self._channel.socket.setblocking(True)
        weakref.finalize(self, self._channel.socket.close)  # A release would wait for one that has been forgotten.

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[Update]:
        return self

    def __next__(self) -> Update:
        try:
            update = self.poll(timeout=None)
        except (GranaryError, OSError, ValueError):
            if self._is_closed:
                raise StopIteration from None
            raise
        assert update
        return update

    def poll(self, timeout: float | None = 0) -> Update | None:
        """Returns the next update, or None if there is none within so many seconds. The one before can no longer be applied."""
        if self._is_closed:
            raise GranaryError("The Follower is closed.")
        self._retire_update()
        if not self._has_asked:
            self._has_asked = True
            self._say(do="next")
        try:
            answer = self._receive(timeout)
        except TimeoutError:
            return None
        self._has_asked = False
        descriptors, self._descriptors = self._descriptors, []
        self._update = Update(answer["update"], descriptors, self._say, self._borrow)
        return self._update

    def close(self) -> None:
        """Stops following. If no other process shares the follower, this waits until it has ended."""
        if self._is_closed:
            return
        self._is_closed = True
        self._retire_update()
        with contextlib.suppress(OSError):
            self._channel.socket.shutdown(socket.SHUT_WR)
            self._is_ready(select.POLLHUP, _SECONDS_TO_END)
        Channel.close(self._channel)
        self._process.let_go()
        while self._descriptors:
            os.close(self._descriptors.pop())

    def _retire_update(self) -> None:
        update, self._update = self._update, None
        if update:
            update._retire()

    def _say(self, **request: str) -> None:
        if not self._failure and not self._is_closed:
            with contextlib.suppress(ProcessDied):  # What it said before it ended is still to be received.
                self._channel.send(request)

    def _borrow(self) -> bool:
        self._say(do="borrow")
        return bool(self._receive()["borrowed"])

    def _is_ready(self, events: int, timeout: float | None) -> bool:
        waiting = select.poll()
        waiting.register(self._channel.socket, events)
        return bool(waiting.poll(None if timeout is None else 1000 * max(timeout, 0)))

    def _receive(self, timeout: float | None = None) -> dict[str, Any]:
        """Returns the next answer. A KeyboardInterrupt while it waits loses nothing."""
        deadline = None if timeout is None else time.monotonic() + timeout
        while not self._failure:
            if not self._is_ready(select.POLLIN, None if deadline is None else deadline - time.monotonic()):
                raise TimeoutError
            try:
                message, descriptors = self._channel.receive()
            except ProcessDied as died:
                self._failure = died
                break
            self._descriptors += descriptors
            if "warning" in message:
                _log.warning("%s", message["warning"])
            elif "error" in message:
                self._failure = GranaryError(message["error"])
            elif message:
                return message
        raise self._failure
