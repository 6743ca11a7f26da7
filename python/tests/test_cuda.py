"""A step from a GPU must give the same files as its copy on the CPU.

This needs only torch and the program, so it can also be run without pytest or Go: PYTHONPATH=python/src python3 python/tests/test_cuda.py
"""

import contextlib
import subprocess
import sys
import unittest
import uuid

import torch
import torch.distributed as dist
from cluster import running
from steps import MIB, train, weights
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import Shard, distribute_tensor

import granary
from granary._dtypes import DTYPES


def sharded_steps():
    """Rank 0 prints the commits."""
    repo, backend = sys.argv[1:]
    torch.cuda.set_device(0)
    dist.init_process_group(backend)
    mesh = init_device_mesh("cuda", (dist.get_world_size(),))
    with granary.Publisher(repo, group=dist.group.WORLD) as publisher:
        for seed in range(3):
            tensors = weights(seed=seed, device="cuda")
            commit = publisher.publish({name: distribute_tensor(t, mesh, [Shard(0)], src_data_rank=None) for name, t in tensors.items()}).result()
            if dist.get_rank() == 0:
                print("commit", commit)
    dist.destroy_process_group()


@unittest.skipUnless(torch.cuda.is_available(), "needs a GPU")
class TestCuda(unittest.TestCase):
    def setUp(self):
        stack = contextlib.ExitStack()
        self.addCleanup(stack.close)
        self.cluster, self.repo = stack.enter_context(running()), f"admin/run-{uuid.uuid4().hex[:8]}"
        self.from_cpu = stack.enter_context(granary.Publisher(self.repo, "cpu"))

    def assert_has(self, commit, tensors):
        def files(revision):
            return {entry["path"]: entry["oid"] for entry in self.cluster.api(f"/models/{self.repo}/tree/{revision}")}

        self.assertEqual(files(commit), files(self.from_cpu.publish(tensors).result()))

    def test_steps_are_copied_before_publish_returns(self):
        tensors, steps = weights(device="cuda"), []
        with granary.Publisher(self.repo) as publisher, torch.cuda.stream(torch.cuda.Stream()):
            torch.cuda.synchronize()
            for step in range(8):
                if step == 4:  # The files move, across the edges of what is pinned.
                    tensors = {"new": torch.ones(3 * MIB + 1, dtype=torch.bfloat16, device="cuda")} | tensors
                train(tensors)
                torch.cuda._sleep(100_000_000)  # The next writes have not been made when `publish` is called.
                tensors["layers.4.weight"][-1] = step
                steps.append((publisher.publish(tensors), {name: t.cpu() for name, t in tensors.items()}))
                self.assertTrue(publisher._memories[step % 2]._pinned)
        for pending, wanted in steps:
            self.assert_has(pending.result(), wanted)
        self.assertLess(steps[-1][0].sent, MIB)

    def test_every_type_from_a_generator(self):
        raw = torch.randint(2, (3, 40), dtype=torch.uint8)
        tensors = {name: raw.clone().view(dtype) for name, dtype in DTYPES.items()} | {"turned": torch.randn(5, 7).T}
        with granary.Publisher(self.repo) as publisher:
            for _ in range(3):
                commit = publisher.publish((name, t.view(torch.uint8).cuda().view(t.dtype) if name in DTYPES else t.cuda()) for name, t in tensors.items())
                self.assert_has(commit.result(), tensors)

    def test_casting_with_some_tensors_on_the_cpu(self):
        with granary.Publisher(self.repo, dtype=torch.bfloat16) as publisher:
            for _ in range(3):
                tensors = {"gpu": torch.randn(999, 64, device="cuda").T, "cpu": torch.randn(64)}
                self.assert_has(publisher.publish(tensors).result(), {name: t.bfloat16().cpu() for name, t in tensors.items()})

    def test_one_rank_with_nccl(self):
        self.check_sharded(1, "nccl")

    def test_two_ranks_that_share_the_gpu(self):
        self.check_sharded(2, "gloo")

    def check_sharded(self, ranks, backend):
        torchrun = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1", f"--nproc-per-node={ranks}"]
        printed = subprocess.run([*torchrun, __file__, self.repo, backend], stdout=subprocess.PIPE, text=True, check=True, timeout=300).stdout
        commits = [line.split()[1] for line in printed.splitlines() if line.startswith("commit ")]
        self.assertEqual(len(commits), 3)
        for seed, commit in enumerate(commits):
            self.assert_has(commit, weights(seed=seed))


if __name__ == "__main__":
    sharded_steps() if dist.is_torchelastic_launched() else unittest.main(verbosity=2)
