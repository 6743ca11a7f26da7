import collections
import contextlib
import gc
import json
import os
import re
import select
import signal
import socket
import socketserver
import subprocess
import sys
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import torch
from steps import MIB, assert_same, committed, paths_of, train, weights

import granary
from granary._dtypes import DTYPES


def titles(cluster, repo, revision="main"):
    return [commit["title"] for commit in cluster.api(f"/models/{repo}/commits/{revision}")]


def shared_bytes():
    """Of this process's memories."""
    links = (link for link in Path("/proc/self/fd").iterdir() if link.exists() and "memfd:granary" in os.readlink(link))
    return sum({stat.st_ino: stat.st_blocks * 512 for stat in map(os.stat, links)}.values())


def written_by(pid):
    return int(Path(f"/proc/{pid}/io").read_text().split("wchar:")[1].split()[0])


@contextlib.contextmanager
def recording_relay(cluster, answer=lambda data: None):
    """Gives an address that leads to the hub, and a list of what clients send there. If `answer` returns bytes, they stand for the hub's."""
    sent, hub = [], urlsplit(cluster.endpoint)

    class Relay(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection((hub.hostname, hub.port)) as onward:
                while data := (source := select.select([self.request, onward], [], [])[0][0]).recv(MIB):
                    if source is onward:
                        self.request.sendall(data)
                    elif canned := answer(data):
                        self.request.sendall(canned)
                        while self.request.recv(MIB):
                            pass
                    else:
                        sent.append(data)
                        onward.sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}", sent
        finally:
            server.shutdown()


def test_steps_go_as_patches_from_two_copies_in_memory(cluster, repo, tmp_path, monkeypatch):
    monkeypatch.setenv("HF_HOME", str(tmp_path))
    tensors, steps, before = weights(), [], shared_bytes()
    with granary.Publisher(repo) as publisher:
        for step in range(4):
            steps.append((publisher.publish(tensors, step=step, files={"config.json": "{}"}), {n: t.clone() for n, t in tensors.items()}))
            train(tensors)  # while the step is being pushed
        assert 160 * MIB <= shared_bytes() - before < 161 * MIB
    assert shared_bytes() == before
    for pending, wanted in steps:
        assert_same(committed(cluster, repo, pending.result()), wanted)
    assert all(pending.sent < MIB for pending, _ in steps[1:])
    assert titles(cluster, repo)[:4] == ["Step 3", "Step 2", "Step 1", "Step 0"]
    assert list(tmp_path.iterdir()) == []


def test_a_commit_has_only_its_own_files_and_counts_as_a_checkpoint(cluster, repo, caplog):
    large = os.urandom(11 * MIB)
    with granary.Publisher(repo, "run") as publisher:
        first = publisher.publish(weights(), files={"old.txt": "", "tokenizer.model": large, "sub/é.txt": "é\r\n"}).result()
        assert cluster.get(f"/{repo}/resolve/run/tokenizer.model") == large
        assert cluster.get(f"/{repo}/resolve/run/sub/%C3%A9.txt") == "é\r\n".encode()
        publisher.publish(weights(1, 1), files={"config.json": b"{}"}).result()
    assert set(paths_of(cluster, repo, "run")) - {".gitattributes"} == {"config.json", "model-00001.safetensors", "model.safetensors.index.json"}
    cluster.run("release", repo, "prod", first)  # which takes only whole checkpoints
    assert caplog.messages == []


@pytest.mark.parametrize("as_generator", [False, True])
def test_every_type_and_odd_tensor_arrives_aligned(cluster, repo, as_generator):
    random = torch.Generator().manual_seed(1)
    tensors = {}
    for name, dtype in DTYPES.items():
        raw = torch.randint(2 if dtype == torch.bool else 256, (3, 5 * dtype.itemsize), dtype=torch.uint8, generator=random)
        tensors |= {name: raw.view(dtype), f"{name} turned": raw.clone().view(dtype).T}
    grid = torch.randn(6, 8)
    tensors |= {"scalar": torch.tensor(3.5), "empty": torch.empty(0, 4), "слой/✓": grid[::2, 1:5], "grid": grid, "wide": grid[0].expand(3, 8)}
    tensors |= {"parameter": torch.nn.Parameter(torch.randn(7)), "conjugate": torch.randn(4, dtype=torch.complex64).conj()}
    with granary.Publisher(repo) as publisher:
        commit = publisher.publish(iter(tensors.items()) if as_generator else tensors).result()
    assert_same(committed(cluster, repo, commit), tensors)
    file = cluster.get(f"/{repo}/resolve/main/model-00001.safetensors")
    start = 8 + int.from_bytes(file[:8], "little")
    header = json.loads(file[8:start])
    assert all((start + header[name]["data_offsets"][0]) % tensor.itemsize == 0 for name, tensor in tensors.items())


def test_a_generator_may_reuse_its_memory(cluster, repo):
    def generate(buffers):
        for i in range(6):
            yield f"t{i}", buffers[i % 2].fill_(i // 4)

    with granary.Publisher(repo) as publisher:
        publisher.publish(generate([torch.empty(4), torch.empty(3)]))
    assert_same(committed(cluster, repo, "main"), {f"t{i}": torch.full((4 - i % 2,), float(i // 4)) for i in range(6)})


def test_a_mapping_may_reuse_its_memory(cluster, repo):
    class Loading(collections.UserDict):
        buffer = torch.empty(4)

        def __getitem__(self, name):
            return self.buffer.fill_(self.data[name])

    with granary.Publisher(repo) as publisher:
        publisher.publish(Loading(a=1, b=2))
    assert_same(committed(cluster, repo, "main"), {"a": torch.full((4,), 1.0), "b": torch.full((4,), 2.0)})


def test_the_push_begins_before_the_last_tensor_has_come(cluster, repo):
    def generate():
        yield from weights(2, seed=7).items()
        deadline = time.monotonic() + 120
        while written_by(publisher._process.pid) < 16 * MIB:
            assert time.monotonic() < deadline
            time.sleep(0.01)
        yield "last", torch.ones(1)

    with granary.Publisher(repo) as publisher:
        pending = publisher.publish(generate())
    assert len(committed(cluster, repo, pending.result())) == 3


def test_changed_names_and_shapes_leave_the_rest_as_patches(cluster, repo):
    tensors, before = weights(), shared_bytes()
    with granary.Publisher(repo) as publisher:
        publisher.publish(tensors)
        train(tensors)
        del tensors["layers.0.weight"]
        tensors = {"new": torch.ones(1001)} | tensors | {"layers.2.weight": torch.ones(8, 8)}
        pending = publisher.publish(tensors)
        assert_same(committed(cluster, repo, pending.result()), tensors)
        assert pending.sent < MIB
        train(tensors := {name: t for name, t in tensors.items() if t.dtype == torch.bfloat16})
        assert_same(committed(cluster, repo, publisher.publish(tensors).result()), tensors)
        assert shared_bytes() - before < 97 * MIB


@pytest.mark.parametrize("by_files", [False, True])
def test_a_restarted_trainer_sends_a_patch(cluster, repo, tmp_path, by_files):
    tensors = weights(seed=2 + by_files)
    if by_files:
        from safetensors.torch import save_file

        save_file(tensors, tmp_path / "model.safetensors")
        cluster.run("push", repo, tmp_path)
    else:
        with granary.Publisher(repo) as publisher:
            publisher.publish(tensors)
    train(tensors)
    with granary.Publisher(repo) as publisher:
        pending = publisher.publish(dict(reversed(tensors.items())))
    assert_same(committed(cluster, repo, pending.result()), tensors)
    assert pending.sent < MIB


def test_a_branch_that_is_deleted_under_a_publisher_is_made_again(cluster, repo):
    from huggingface_hub import HfApi

    tensors = weights(1, 1)
    with granary.Publisher(repo.removeprefix("admin/"), "run") as publisher:
        for delete in [lambda: None, lambda: None, lambda: HfApi().delete_branch(repo, branch="run"), lambda: HfApi().delete_repo(repo)]:
            delete()
            train(tensors)
            publisher.publish(tensors).result()
            assert_same(committed(cluster, repo, "run"), tensors)


def test_a_kept_layout_serves_only_the_same_tensors(cluster, repo):
    a, b = torch.randn(4, 6), torch.randn(4, 6)
    with torch.inference_mode():
        publisher = granary.Publisher(repo)
        publisher.publish({"a": a, "b": b})
    with publisher:
        for given in [{"a": b, "b": a}, {"a": a, "c": b}, {"a": a, "c": b.T}, {"a": a, "c": b.T.view(torch.int32)}, {"a": a, "c": b, "tied": a}]:
            for _ in range(3):
                a += 1
                commit = publisher.publish(given).result()
                assert_same(committed(cluster, repo, commit), {name: t for name, t in given.items() if name != "tied"})
        assert b'"tied":"a"' in cluster.get(f"/{repo}/resolve/main/model-00001.safetensors")
        publisher.publish({"a": a, "c": b}).result()
        assert b"tied" not in cluster.get(f"/{repo}/resolve/main/model-00001.safetensors")


def test_a_later_step_takes_few_requests_and_may_be_early(cluster, repo, monkeypatch):
    tensors = weights(1, 1)
    with recording_relay(cluster) as (endpoint, sent):
        monkeypatch.setenv("HF_ENDPOINT", endpoint)
        with granary.Publisher(repo, early=True) as publisher:
            publisher.publish(tensors).result()
            sent.clear()
            train(tensors)
            publisher.publish(tensors).result()
    requests = b" ".join(re.findall(rb"(?:GET|POST) (/\S+) HTTP/1.1", b"".join(sent))).decode()
    assert re.search(r"/v1/patched/\w+\?early=\w", requests)
    assert len(requests.split()) == 5, requests  # a token, a preupload, a bundle, a manifest and the commit


def test_a_step_is_sent_again_if_cleanup_has_taken_its_files(cluster, repo, monkeypatch, caplog):
    tensors = weights(3, seed=11)
    refusals = [b"HTTP/1.1 400 Bad Request\r\nX-Error-Code: FileMissing\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"]
    with recording_relay(cluster, lambda data: b"/part/main" in data and refusals and refusals.pop()) as (endpoint, _):
        monkeypatch.setenv("HF_ENDPOINT", endpoint)
        with granary.Publisher(repo) as publisher:
            publisher.publish(iter(tensors.items()))
    assert_same(committed(cluster, repo, "main"), tensors)
    assert "sent again" in caplog.text


def test_retention_keeps_the_last_steps_whole(cluster, repo):
    tensors = weights(3)
    with granary.Publisher(repo) as publisher:
        for step in range(4):
            train(tensors)
            publisher.publish(tensors, step)
    assert "2 files of 50 MB would go" in cluster.run("retain", repo, "--last=3", "--dry-run")


def test_tied_weights_are_cast_and_stored_once_and_load_with_from_pretrained(cluster, repo):
    from transformers import AutoModelForCausalLM, LlamaConfig, LlamaForCausalLM

    config = LlamaConfig(vocab_size=999, hidden_size=64, intermediate_size=128, num_hidden_layers=2, num_attention_heads=4, tie_word_embeddings=True)
    model = LlamaForCausalLM(config)
    with granary.Publisher(repo, dtype=torch.bfloat16) as publisher:
        publisher.publish(model.state_dict(), files={"config.json": config.to_json_string()})
    assert "lm_head.weight" not in committed(cluster, repo, "main")
    assert_same(AutoModelForCausalLM.from_pretrained(repo).state_dict(), model.bfloat16().state_dict())


def broken_off():
    yield from weights(3, seed=9).items()
    raise KeyboardInterrupt


@pytest.mark.parametrize(
    ("tensors", "files", "error", "text"),
    [
        ({}, {}, granary.TensorError, "no tensors"),
        ({"a": 3}, {}, granary.TensorError, "names a int"),
        ({"a": torch.ones(1, dtype=torch.complex128)}, {}, granary.TensorError, "complex128"),
        ({"a": torch.ones(1, device="meta")}, {}, granary.TensorError, "meta"),
        ({"a": torch.ones(2).to_sparse()}, {}, granary.TensorError, "sparse"),
        ({"__metadata__": torch.ones(1)}, {}, granary.TensorError, "cannot name"),
        ([("a", torch.ones(1)), ("a", torch.ones(1))], {}, granary.TensorError, "two tensors"),
        ([("a", tied := torch.ones(1)), ("b", tied), ("b", torch.ones(1))], {}, granary.TensorError, "two tensors"),
        ({"a": torch.ones(1)}, {"model.safetensors": b""}, ValueError, "own files"),
        ({"a": torch.ones(1)}, {"config.json": {}}, TypeError, "has a dict"),
        ({"a": torch.ones(1)}, {"../up": ""}, granary.GranaryError, r"\.\./up"),
        ({"a": torch.ones(1)}, {".gitignore": "*.txt", "notes.txt": ""}, granary.GranaryError, "gitignore"),
        (broken_off(), {}, KeyboardInterrupt, None),
    ],
)
def test_a_bad_step_commits_nothing_and_the_next_is_still_a_patch(cluster, repo, tensors, files, error, text):
    good = weights(1, 1)
    with granary.Publisher(repo) as publisher:
        publisher.publish(good, step=1).result()
        with pytest.raises(error, match=text):
            publisher.publish(tensors, step=2, files=files).result()
        train(good)
        pending = publisher.publish(good, step=3)
    assert_same(committed(cluster, repo, pending.result()), good)
    assert (titles(cluster, repo)[:2], pending.sent < MIB / 10) == (["Step 3", "Step 1"], True)


def test_an_error_that_nobody_has_seen_is_raised_by_the_next_call(repo, monkeypatch):
    monkeypatch.setenv("HF_TOKEN", "hf_wrong")
    publisher = granary.Publisher(repo)
    for next_call in [lambda: publisher.publish(weights(1, 1)), publisher.close]:
        publisher.publish(weights(1, 1))
        with pytest.raises(granary.GranaryError, match="401"):
            next_call()
    with pytest.raises(granary.GranaryError, match="closed"):
        publisher.publish(weights(1, 1))


def test_bad_settings_are_refused_at_once(repo, monkeypatch):
    with pytest.raises(granary.GranaryError, match="not a repository's name"):
        granary.Publisher("a/b/c")
    monkeypatch.delenv("HF_ENDPOINT")
    with pytest.raises(granary.GranaryError, match="set HF_ENDPOINT"):
        granary.Publisher(repo)


def test_a_killed_program_is_reported(cluster, repo):
    before = shared_bytes()
    with granary.Publisher(repo) as publisher:
        publisher.publish(weights(1, 1), step=1).result()
        os.kill(publisher._process.pid, signal.SIGSTOP)
        pending = publisher.publish(weights(1, 1, seed=1), step=2)
        os.kill(publisher._process.pid, signal.SIGKILL)
        with pytest.raises(granary.ProcessDied, match="signal 9"):
            pending.result()
        with pytest.raises(granary.ProcessDied):
            publisher.publish(weights(1, 1))
    assert (titles(cluster, repo)[0], shared_bytes()) == ("Step 1", before)


def test_a_publisher_that_is_dropped_frees_its_memory_and_process(repo):
    before, publisher = shared_bytes(), granary.Publisher(repo)
    publisher.publish(weights(1, 1)).result()
    publisher._last[1].join()
    pid = publisher._process.pid
    del publisher
    gc.collect()
    assert (shared_bytes(), Path(f"/proc/{pid}").exists()) == (before, False)


TRAINER = """
import os, sys, time, torch, granary
def killed_half_way():
    yield "first", torch.ones(10 << 20)
    if os.fork() == 0:  # a loader's worker, which outlives the trainer
        sys.stdin.read()
        os._exit(0)
    os.kill(os.getpid(), 9)
publisher = granary.Publisher(sys.argv[1])
print(publisher._process.pid, flush=True)
publisher.publish({"first": torch.ones(3)}, step=1)
publisher.publish(killed_half_way(), step=2)
"""


def test_a_killed_trainer_commits_nothing_and_leaves_no_program(cluster, repo):
    with subprocess.Popen([sys.executable, "-c", TRAINER, repo], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as trainer:
        program = os.pidfd_open(int(trainer.stdout.readline()))
        assert trainer.wait() == -9
        assert select.select([program], [], [], 60)[0] == [program]
    assert titles(cluster, repo)[0] == "Step 1"


FORKING_TRAINER = """
import os, sys, torch, granary
heard, told = os.pipe()
def tensors():
    yield "first", torch.ones(1 << 16)
    os.close(told)
    assert os.wait()[1] == 0
with granary.Publisher(sys.argv[1]) as publisher:
    if os.fork() == 0:
        os.close(told)
        os.read(heard, 1)
        sys.exit()  # It leaves the with block in the middle of its parent's step.
    publisher.publish(tensors())
"""


def test_a_forked_process_that_ends_leaves_the_step_alone(cluster, repo):
    subprocess.run([sys.executable, "-c", FORKING_TRAINER, repo], check=True)
    assert_same(committed(cluster, repo, "main"), {"first": torch.ones(1 << 16)})
