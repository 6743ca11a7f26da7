import os
import socket
import threading

import pytest

import granary
from granary._process import Channel, Process


def test_a_long_message_arrives_whole_with_its_descriptors():
    one, other = map(Channel, socket.socketpair())
    memory, message = os.memfd_create("test"), {"text": "é" * 1_000_000}
    os.write(memory, b"shared")
    threading.Thread(target=one.send, args=(message, [memory])).start()
    got, (copy,) = other.receive()
    assert (got, os.pread(copy, 9, 0)) == (message, b"shared")
    one.close()
    with pytest.raises(granary.ProcessDied):
        other.receive()


def test_a_program_that_fails_says_why(program):
    process = Process("no-such-command")
    with pytest.raises(granary.ProcessDied, match="(?s)status 80.*no-such-command"):
        process.receive()
    process.close()


def test_the_cluster_answers(cluster):
    assert cluster.api("/whoami-v2")["name"] == "admin"
