"""Each rank runs this file too, and plays the scenes in turn."""

import os
import signal
import subprocess
import sys

import pytest
import torch
import torch.distributed as dist
from cluster import Cluster
from steps import MIB, assert_same, committed, train, weights
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import DTensor, Replicate, Shard, distribute_tensor

import granary


def test_four_ranks(cluster, repo):
    torchrun = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1", "--nproc-per-node=4"]
    subprocess.run([*torchrun, __file__, repo], check=True, timeout=600)


def check(repo, pending, wanted):
    commits = [None] * dist.get_world_size()
    dist.all_gather_object(commits, pending.result())
    assert len(set(commits)) == 1
    if dist.get_rank() == 0:
        assert_same(committed(Cluster(os.environ["HF_ENDPOINT"], os.environ["HF_TOKEN"], None), repo, commits[0]), wanted)


def spread(tensor, mesh, *placements):
    return distribute_tensor(tensor, mesh, placements, src_data_rank=None)


def each_rank_sends_its_own_files_as_patches(repo):
    mesh, tensors = init_device_mesh("cpu", (4,)), weights(9, seed=20)
    for is_restarted in [False, True]:
        with granary.Publisher(repo, group=dist.group.WORLD) as publisher:
            for step in range(2):
                torch.manual_seed(2 * is_restarted + step)
                train(tensors)
                pending = publisher.publish({name: spread(t, mesh, Shard(0)) for name, t in tensors.items()})
                check(repo, pending, tensors)
                assert 10_000 < pending.sent < MIB if step or is_restarted else 16 * MIB < pending.sent < 49 * MIB


def any_placement_is_gathered_although_some_ranks_have_no_file(repo):
    line, grid = init_device_mesh("cpu", (4,)), init_device_mesh("cpu", (2, 2), mesh_dim_names=("copies", "rows"))
    ways = {
        "rows": (line, Shard(0)),
        "columns": (line, Shard(1)),
        "hybrid": (grid, Replicate(), Shard(0)),
        "both": (grid, Shard(0), Shard(1)),
        "half of the group": (grid["rows"], Shard(0)),
    }
    torch.manual_seed(0)
    whole, given = {"plain": torch.randn(3), "count": torch.tensor(7)}, {}
    for way, how in ways.items():
        for shape in [(8, 4), (5, 3), (1, 7), (0, 2)]:
            whole[f"{way} {shape}"] = torch.randn(shape)
            given[f"{way} {shape}"] = spread(whole[f"{way} {shape}"], *how)
    given = whole | given
    cast = {name: t.bfloat16() if t.is_floating_point() else t for name, t in whole.items()}
    with granary.Publisher(repo, group=dist.group.WORLD, dtype=torch.bfloat16) as publisher:
        check(repo, publisher.publish(given | {"tied": given["rows (1, 7)"].detach()}), cast)
        check(repo, publisher.publish(reversed(given.items())), cast)
    with granary.Publisher(repo) as alone, pytest.raises(granary.TensorError, match="give the Publisher their group"):
        alone.publish(given)


def one_ranks_failure_reaches_all(repo):
    rank = dist.get_rank()
    with granary.Publisher(repo, group=dist.group.WORLD) as publisher:
        with pytest.raises(granary.GranaryError, match="'a' must be a string that names a tensor"):
            publisher.publish({"a": None if rank == 2 else torch.ones(2)}).result()
        with pytest.raises(granary.GranaryError, match="same names, types and shapes"):
            publisher.publish({"a": torch.ones(3 if rank == 1 else 2)}).result()
        check(repo, last := publisher.publish({"a": torch.zeros(2)}), {"a": torch.zeros(2)})
        if rank == 3:
            os.kill(publisher._process.pid, signal.SIGKILL)
        with pytest.raises(granary.GranaryError, match="killed by signal 9"):
            publisher.publish({"a": torch.ones(2)}).result()
    assert Cluster(os.environ["HF_ENDPOINT"], os.environ["HF_TOKEN"], None).api(f"/models/{repo}")["sha"] == last.result()


def the_ranks_go_on_together_after_one_has_failed(repo):
    mesh = init_device_mesh("cpu", (4,))
    for is_spread in [False, True]:
        errors = 0
        with granary.Publisher(repo, group=dist.group.WORLD, timeout=60) as publisher:
            for step in range(4):
                whole = torch.full((8,), step)
                tensor = None if (step, dist.get_rank()) == (0, 1) else spread(whole, mesh, Shard(0)) if is_spread else whole
                try:
                    pending = publisher.publish({"a": tensor})
                except granary.GranaryError:
                    errors += 1
            check(repo, pending, {"a": whole})
        assert errors == 1


def ranks_at_odds_get_an_error_and_not_into_a_collective(repo):
    mesh, is_odd = init_device_mesh("cpu", (4,)), dist.get_rank() == 2

    def sharded(rows, *placements):
        return spread(torch.ones(rows, 4), mesh, *placements or [Shard(0)])

    def failing_after_one(*placements):
        yield "a", sharded(8, *placements)
        if is_odd:
            raise granary.TensorError("no more tensors")
        yield "b", sharded(8, *placements)

    lopsided = DTensor.from_local(torch.ones(3 if is_odd else 2, 4), mesh, [Shard(0)], shape=torch.Size([8, 4]), stride=(4, 1))
    with granary.Publisher(repo, group=dist.group.WORLD, timeout=60) as publisher:
        for tensors, error in [
            ({"a": sharded(16 if is_odd else 8)}, "same names, types and shapes"),
            ({"a": sharded(16 if is_odd else 8, Shard(1))}, "same names, types and shapes"),
            ({"a": sharded(8, Shard(1 if is_odd else 0))}, "shard them alike"),
            ({"a": torch.ones(8, 4) if is_odd else sharded(8)}, "shard them alike"),
            ({"a": lopsided}, r"rank 2 cannot have \[3, 4\]"),
            (failing_after_one(), "no more tensors"),
            (failing_after_one(Shard(1)), "no more tensors"),
        ]:
            with pytest.raises(granary.GranaryError, match=error):
                publisher.publish(tensors).result()
        check(repo, publisher.publish({"a": sharded(8)}), {"a": torch.ones(8, 4)})


def steps_leave_no_keys_in_the_store(repo):
    mesh, store = init_device_mesh("cpu", (4,)), dist.group.WORLD.get_group_store()
    tensors = {"a": spread(torch.ones(8, 4), mesh, Shard(1)), "b": spread(torch.ones(8, 4), mesh, Shard(0))}
    counts = []
    with granary.Publisher(repo, group=dist.group.WORLD, timeout=60) as publisher:
        for step in range(3):
            for _ in range(step):
                with pytest.raises(granary.GranaryError):
                    publisher.publish(iter((tensors | {"c": None if dist.get_rank() == step else torch.ones(1)}).items())).result()
            publisher.publish(tensors | {"c": torch.full((1,), step)})
            publisher._settle()
            dist.barrier()
            counts.append(store.num_keys())
            dist.barrier()
    assert len(set(counts)) == 1, counts


if __name__ == "__main__":
    dist.init_process_group("gloo")
    for scene in [
        each_rank_sends_its_own_files_as_patches,
        any_placement_is_gathered_although_some_ranks_have_no_file,
        one_ranks_failure_reaches_all,
        the_ranks_go_on_together_after_one_has_failed,
        ranks_at_odds_get_an_error_and_not_into_a_collective,
        steps_leave_no_keys_in_the_store,
    ]:
        scene(sys.argv[1])
    dist.barrier()
    dist.destroy_process_group()
