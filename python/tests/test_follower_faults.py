"""Followers behind a link that breaks, while releases and rollbacks come quickly."""

import contextlib
import os
import random
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import torch
from following import PATIENCE, Trainer, assert_same, blank, stepped, weights

import granary

RELEASES = int(os.environ.get("GRANARY_TEST_RELEASES", "12"))


@contextlib.contextmanager
def flaky_link(endpoint, chance):
    """Yields the address of a proxy that cuts a connection with this chance whenever it has 4 kB or more to pass on."""
    hub, dice = urlsplit(endpoint), random.Random(1)

    def carry(source, sink):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and (len(data) < 4096 or dice.random() >= chance()):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def serve(near):
        with near, socket.create_connection((hub.hostname, hub.port)) as far:
            threading.Thread(target=carry, args=(near, far), daemon=True).start()
            carry(far, near)

    def accept():
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)


def test_every_update_leaves_the_model_as_its_commit(cluster, repo, tmp_path, monkeypatch):
    torch.manual_seed(4)
    trainer, dice, version, versions = Trainer(cluster, repo, tmp_path), random.Random(4), weights(), {}
    for share, files in (0, 2), (0.02, 2), (0.02, 2), (0.7, 2), (0.02, 2), (0.02, 3), (0.02, 3), (0.02, 3):
        version = stepped(version, share)
        versions[trainer.push(version, "--delete=model*", files=files)] = version
    first, *middle, last = versions
    cluster.run("release", repo, "prod", first)

    def serve(follower, seed):
        model, dice = blank(version), random.Random(seed)
        while update := follower.poll(PATIENCE):
            if update.commit == last or dice.random() < 0.7:
                update.apply(model)
                assert_same(model, versions[update.commit])
            if update.commit == last:
                return True
        return False

    chance = 0.0
    with flaky_link(cluster.endpoint, lambda: chance) as link, contextlib.ExitStack() as stack, ThreadPoolExecutor(3) as threads:
        with monkeypatch.context() as patched:
            patched.setenv("HF_ENDPOINT", link)
            followers = [stack.enter_context(granary.Follower(repo, "prod", name=name)) for name in "aab"]
        servers = [threads.submit(serve, follower, seed) for seed, follower in enumerate(followers)]
        for _ in range(RELEASES):
            chance = dice.choice([0, 0.05, 0.5])
            cluster.run("release", repo, "prod", dice.choice([first, *middle]), "--force")
            time.sleep(dice.choice([0, 0.02, 0.3]))
        chance = 0.0
        cluster.run("release", repo, "prod", last, "--force")
        assert all(server.result() for server in servers)
