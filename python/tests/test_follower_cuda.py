"""Updates into a model on a GPU. Without pytest or Go, `PYTHONPATH=python/src python3 python/tests/test_follower_cuda.py` runs it with the
program that is in python/src/granary/bin."""

import tempfile
import time
import unittest
from pathlib import Path

import torch
from following import Trainer, assert_same, bits, blank, stepped, update_to, weights

import granary
from granary._dtypes import DTYPES


def seconds(work, *args):
    torch.cuda.synchronize()
    start = time.perf_counter()
    work(*args)
    torch.cuda.synchronize()
    return time.perf_counter() - start


def scatter(model, changes):
    for name, indices, values in changes:
        if indices is not None:
            bits_on_gpu = model[name].view(bits(values).dtype)
            bits_on_gpu.view(-1)[indices.cuda()] = bits(values).cuda()


def test_a_model_on_a_gpu(cluster, repo, tmp_path, layers=8):
    if not torch.cuda.is_available():
        raise unittest.SkipTest("there is no GPU")
    torch.manual_seed(3)
    trainer, version = Trainer(cluster, repo, tmp_path), weights(layers, 2048)
    for name, dtype in DTYPES.items():
        version[name] = torch.randint(2 if dtype == torch.bool else 256, (300, 200 * dtype.itemsize), dtype=torch.uint8).view(dtype)
    plain, commit = blank(version, "cuda"), trainer.push(version)
    model = blank(version, "cuda") | {"F32": torch.zeros(200, 300, device="cuda").t(), "norm": torch.zeros(64)}
    with granary.Follower(repo) as follower:
        print(f"every tensor: {seconds(update_to(follower, commit).apply, model):.4f} s")
        assert_same(model, version)
        for share, deterministic in (0.02, False), (0.02, False), (0.02, False), (0.02, True), (0.7, False):
            version = stepped(version, share)
            update = update_to(follower, trainer.push(version))
            torch.use_deterministic_algorithms(deterministic)
            try:
                pause = seconds(update.apply, model)
            finally:
                torch.use_deterministic_algorithms(False)
            assert_same(model, version)
            print(f"{share:.0%} changed, {deterministic=}: {pause:.4f} s, and {seconds(scatter, plain, list(update.changes())):.4f} s for a plain scatter")


if __name__ == "__main__":
    from cluster import running

    with running() as started, tempfile.TemporaryDirectory() as scratch:
        test_a_model_on_a_gpu(started, "admin/run", Path(scratch), layers=128)
    print("passed")
