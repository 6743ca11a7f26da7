"""Starts the granary program, and exchanges messages with it. internal/client/channel is the other end, and has the format."""

import collections
import json
import logging
import os
import socket
import struct
import subprocess
import threading
import weakref
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from ._errors import ProcessDied

PROGRAM = Path(__file__).parent / "bin" / "granary"
MAX_DESCRIPTORS = 253  # in one message, which is Linux's limit

_LENGTH = struct.Struct("<I")
_SECONDS_TO_END = 10
_log = logging.getLogger("granary")
_sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()


def _close_sockets() -> None:
    for inherited in list(_sockets):
        inherited.close()


# The program ends when its socket is closed, so a forked worker must not keep that open.
os.register_at_fork(after_in_child=_close_sockets)


class Channel:
    """Messages over a Unix stream socket. Any thread may send, and one at a time may receive."""

    def __init__(self, connected: socket.socket) -> None:
        self.socket = connected
        self._sending = threading.Lock()
        _sockets.add(connected)

    def send(self, message: Mapping[str, Any], descriptors: Sequence[int] = ()) -> None:
        """The other side gets copies of the descriptors."""
        body = json.dumps(message).encode()
        framed = _LENGTH.pack(len(body)) + body
        try:
            with self._sending:
                sent = socket.send_fds(self.socket, [framed], descriptors) if descriptors else 0
                if sent < len(framed):
                    self.socket.sendall(framed[sent:])
        except ConnectionError:
            raise self._died() from None

    def receive(self) -> tuple[dict[str, Any], list[int]]:
        """Waits for a message. The caller must close the descriptors that come with it."""
        try:
            start, descriptors, _, _ = socket.recv_fds(self.socket, _LENGTH.size, MAX_DESCRIPTORS)
            for descriptor in descriptors:
                os.set_inheritable(descriptor, False)
            (length,) = _LENGTH.unpack(start + self._read(_LENGTH.size - len(start)))
            return json.loads(self._read(length)), descriptors
        except ConnectionError:
            raise self._died() from None

    def close(self) -> None:
        self.socket.close()

    def _read(self, count: int) -> bytes:
        data = b""
        while len(data) < count:
            more = self.socket.recv(count - len(data), socket.MSG_WAITALL)
            if not more:
                raise ConnectionResetError
            data += more
        return data

    def _died(self) -> ProcessDied:
        return ProcessDied("The granary process has ended.")


class Process(Channel):
    """`granary ARGS`, with the channel as its standard input. What it prints is logged as warnings."""

    def __init__(self, *args: str) -> None:
        ours, theirs = socket.socketpair()
        with theirs:
            # In a session of its own it does not get the terminal's Ctrl-C, which is for Python to act on.
            self._child = subprocess.Popen(
                [str(PROGRAM), *args], stdin=theirs.fileno(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace", start_new_session=True
            )
        super().__init__(ours)
        self.pid = self._child.pid
        self._last_lines: collections.deque[str] = collections.deque(maxlen=5)
        self._logger = threading.Thread(target=self._log_output, name="granary output", daemon=True)
        self._logger.start()

    def close(self) -> None:
        """Tells the program to end, and waits until it has. A thread that is receiving gets ProcessDied."""
        if self.socket.fileno() >= 0:
            self.socket.shutdown(socket.SHUT_WR)
            self._wait()
            super().close()

    def _log_output(self) -> None:
        assert self._child.stdout
        with self._child.stdout as lines:
            for line in map(str.rstrip, lines):
                self._last_lines.append(line)
                _log.warning("%s", line)

    def _wait(self) -> int:
        self._logger.join(_SECONDS_TO_END)
        if self._logger.is_alive():
            self._child.kill()
        return self._child.wait()

    def _died(self) -> ProcessDied:
        status = self._wait()
        how = f"was killed by signal {-status}" if status < 0 else f"has ended with status {status}"
        return ProcessDied("\n".join([f"The granary process {how}.", *self._last_lines]))
