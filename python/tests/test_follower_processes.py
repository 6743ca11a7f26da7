"""Processes that share a follower, die, and are counted by a release."""

import os
import signal
import subprocess
import sys
import threading

import pytest
import torch
from following import PATIENCE, Trainer, assert_same, blank, eventually, is_running, shared_memory, stepped, update_to, weights

import granary
from granary._process import PROGRAM

SERVER = """
import sys, granary
with granary.Follower(sys.argv[1]) as follower:
    for update in follower:
        print(follower.pid, update.commit, flush=True)
"""


@pytest.fixture
def trainer(cluster, repo, tmp_path):
    torch.manual_seed(2)
    return Trainer(cluster, repo, tmp_path)


def test_a_shared_follower_outlives_the_process_that_started_it_and_ends_with_the_last(trainer):
    version = weights()
    model, commit = blank(version), trainer.push(version)
    with subprocess.Popen([sys.executable, "-c", SERVER, trainer.repo], stdout=subprocess.PIPE, text=True) as first:
        try:
            pid = int(first.stdout.readline().split()[0])
            follower = granary.Follower(trainer.repo)
        finally:
            first.kill()
    with follower:
        assert follower.pid == pid
        update_to(follower, commit).apply(model)
        version = stepped(version)
        update_to(follower, trainer.push(version)).apply(model)
        assert_same(model, version)
        assert sum(path.stat().st_size for path in shared_memory(pid).values()) < 1.001 * sum(tensor.nbytes for tensor in version.values())
    eventually(lambda: not is_running(pid))


def test_a_follower_ends_when_its_only_process_is_killed(trainer):
    trainer.push(weights())
    with subprocess.Popen([sys.executable, "-c", SERVER, trainer.repo], stdout=subprocess.PIPE, text=True) as server:
        pid = int(server.stdout.readline().split()[0])
        server.kill()
    eventually(lambda: not is_running(pid))
    assert not os.path.exists(os.path.join(os.environ["HF_HOME"], "hub", "models--" + trainer.repo.replace("/", "--")))


def test_a_killed_follower_is_an_error_in_each_process_and_its_last_update_stands(trainer):
    version = weights()
    model, commit = blank(version), trainer.push(version)
    with granary.Follower(trainer.repo) as first, granary.Follower(trainer.repo) as second:
        update = update_to(first, commit)
        os.kill(first.pid, signal.SIGKILL)
        eventually(lambda: not is_running(first.pid))
        update.apply(model)
        assert_same(model, version)
        for follower in first, second, first:
            with pytest.raises(granary.ProcessDied, match="The granary process"):
                next(follower)
        with granary.Follower(trainer.repo) as replacement:
            assert next(replacement).commit == commit


def test_another_token_does_not_share_a_follower(trainer, monkeypatch):
    trainer.push(weights())
    with granary.Follower(trainer.repo) as follower:
        next(follower)
        monkeypatch.delenv("HF_TOKEN")
        with pytest.raises(granary.GranaryError, match="cannot follow"):
            granary.Follower(trainer.repo)


def test_a_process_that_sits_on_an_update_keeps_it_and_holds_nobody_up(trainer):
    first = weights()
    models, commit = [blank(first), blank(first)], trainer.push(first)
    with granary.Follower(trainer.repo) as slow, granary.Follower(trainer.repo) as quick:
        held, applied = update_to(slow, commit), update_to(quick, commit)
        applied.apply(models[1])
        version = stepped(first)
        commit = trainer.push(version)
        with granary.Follower(trainer.repo) as newcomer:
            update_to(newcomer, commit)
        with pytest.raises(granary.GranaryError, match="overwritten"):
            applied.apply(blank(first))
        held.apply(models[0])
        assert_same(models[0], first)
        for follower, model in zip([slow, quick], models, strict=True):
            update_to(follower, commit).apply(model)
            assert_same(model, version)
        eventually(lambda: len(shared_memory(slow.pid)) == 3 and not shared_memory(slow.pid, "update"))


def test_closing_ends_the_loop_of_another_thread_and_no_other_process(trainer):
    trainer.push(weights())
    with granary.Follower(trainer.repo) as follower, granary.Follower(trainer.repo) as other:
        next(follower)
        threading.Timer(0.1, follower.close).start()
        assert list(follower) == []
        assert other.poll(PATIENCE)


def test_a_release_counts_a_machine_once_all_its_processes_have_applied(cluster, trainer):
    version = weights()
    commits = [trainer.push(version), trainer.push(stepped(version)), trainer.push(version | {"norm": torch.ones(3)})]
    cluster.run("release", trainer.repo, "prod", commits[0])

    def release(commit):
        return subprocess.Popen([PROGRAM, "release", trainer.repo, "prod", commit, "--wait"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    models = [blank(version), blank(version)]
    with granary.Follower(trainer.repo, "prod", name="gpu-1") as first, granary.Follower(trainer.repo, "prod", name="gpu-1") as second:
        for follower, model in zip([first, second], models, strict=True):
            next(follower).apply(model)
        with release(commits[1]) as waiting:
            next(first).apply(models[0])
            update = next(second)
            with pytest.raises(subprocess.TimeoutExpired):
                waiting.wait(1)
            update.apply(models[1])
            assert waiting.wait(PATIENCE) == 0
        with release(commits[2]) as waiting:
            with pytest.raises(granary.TensorError):
                next(first).apply(models[0])
            first.poll()
            said = waiting.communicate(timeout=PATIENCE)[0]
            assert waiting.returncode == 1 and "gpu-1" in said and "'norm'" in said


def test_a_server_that_exits_over_a_misfit_fails_the_release(cluster, trainer):
    version = weights()
    commits, model = [trainer.push(version), trainer.push(version | {"norm": torch.ones(3)})], blank(version)
    cluster.run("release", trainer.repo, "prod", commits[0])
    with pytest.raises(granary.TensorError), granary.Follower(trainer.repo, "prod") as follower:
        next(follower).apply(model)
        cluster.run("release", trainer.repo, "prod", commits[1])
        next(follower).apply(model)
    done = subprocess.run([PROGRAM, "release", trainer.repo, "prod", commits[1], "--wait"], capture_output=True, text=True, timeout=PATIENCE, check=False)
    assert done.returncode == 1 and "'norm'" in done.stdout + done.stderr
