"""What a Follower hands over, and what that does to a model."""

import multiprocessing
import os
import sys
from itertools import pairwise

import pytest
import torch
from following import Trainer, assert_same, bits, blank, eventually, paused, shared_memory, stepped, update_to, weights

import granary
from granary._dtypes import DTYPES


@pytest.fixture
def trainer(cluster, repo, tmp_path):
    torch.manual_seed(1)
    return Trainer(cluster, repo, tmp_path)


@pytest.fixture
def started(trainer):
    """A version, a follower that has applied it, and its model."""
    version = weights()
    model = blank(version)
    commit = trainer.push(version)
    with granary.Follower(trainer.repo) as follower:
        update_to(follower, commit).apply(model)
        yield version, follower, model


def assert_has_only(update, *versions):
    """The update must have just the elements that have changed from any of the versions to the next."""
    changes = {name: (indices, values) for name, indices, values in update.changes()}
    for name, now in versions[-1].items():
        differs = torch.stack([bits(a[name]) != bits(b[name]) for a, b in pairwise(versions)]).any(0).flatten()
        if not differs.any():
            assert name not in changes
            continue
        indices, values = changes[name]
        assert indices is not None, name
        assert torch.equal(indices, differs.nonzero().flatten()) and torch.equal(bits(values), bits(now).flatten()[indices]), name


def test_the_first_update_has_every_tensor_and_a_step_only_its_changes(trainer):
    first = weights()
    model, commit = blank(first), trainer.push(first)
    with granary.Follower(trainer.repo) as follower:
        update = next(follower)
        assert (update.commit, update.step) == (commit, 1)
        taken = {name: values for name, indices, values in update.changes() if indices is None}
        update.apply(model)
        assert_same(model, first)
        assert follower.poll(0.05) is None
        memory, version = set(shared_memory(follower.pid)), first
        for step in 2, 3:
            before, version = version, stepped(version) | {"layers.1.weight": first["layers.1.weight"]}
            commit = trainer.push(version)
            update = next(follower)
            assert (update.commit, update.step) == (commit, step)
            assert_has_only(update, before, version)
            update.apply(model)
            assert_same(model, version)
            assert set(shared_memory(follower.pid)) == memory, "the copy is to be patched where it lies"
        assert_same(taken, first)
    assert list(follower) == []


def test_an_update_has_what_skipped_and_unfinished_ones_had(trainer, started):
    version, follower, model = started
    versions = [version]
    for _ in range(3):
        versions.append(stepped(versions[-1], 0.01))
        skipped = update_to(follower, trainer.push(versions[-1]))
        next(skipped.changes())
    versions.append(stepped(versions[-1], 0.01))
    update = update_to(follower, trainer.push(versions[-1]))
    with pytest.raises(granary.GranaryError, match="out of date"):
        skipped.apply(model)
    assert_has_only(update, *versions)
    update.apply(model)
    assert_same(model, versions[-1])


def test_a_follower_that_has_slept_through_steps_patches_its_copy(trainer, started):
    version, follower, model = started
    memory = set(shared_memory(follower.pid))
    with paused(follower.pid):
        for _ in range(3):
            version = stepped(version, 0.01)
            commit = trainer.push(version)
    update = update_to(follower, commit)
    assert all(indices is not None for name, indices, _ in update.changes())
    update.apply(model)
    assert_same(model, version)
    assert set(shared_memory(follower.pid)) == memory


def test_releases_rollbacks_and_preparations(cluster, trainer):
    versions = [weights()]
    versions += [stepped(versions[0]), stepped(versions[0])]
    commits, model = [trainer.push(version) for version in versions], blank(versions[0])
    cluster.run("release", trainer.repo, "prod", commits[0])
    with granary.Follower(trainer.repo, "prod") as follower:
        update_to(follower, commits[0]).apply(model)
        for wanted, how in (1, [commits[1]]), (0, ["--back"]), (2, [commits[2]]):
            if wanted == 2:
                cluster.run("release", trainer.repo, "prod", commits[2], "--prepare", "--wait")
                with granary.Follower(trainer.repo, "prod") as newcomer:
                    assert next(newcomer).commit == commits[0]
            cluster.run("release", trainer.repo, "prod", *how)
            update = next(follower)
            assert (update.commit, update.step) == (commits[wanted], wanted + 1)
            assert_has_only(update, dict(model), versions[wanted])
            update.apply(model)
            assert_same(model, versions[wanted])


def test_tensors_that_move_between_files_stay_sparse(trainer, started):
    version, follower, model = started
    for order, layout in (-1, {"files": 2}), (1, {"files": 3}), (1, {"files": 3, "metadata": {"note": "a longer header"}}), (1, {"files": 1}):
        before, version = version, stepped(version)
        update = update_to(follower, trainer.push(dict(list(version.items())[::order]), "--delete=model*", **layout))
        assert_has_only(update, before, version)
        update.apply(model)
        assert_same(model, version)
    assert len(shared_memory(follower.pid)) == 1


def test_commits_of_the_stock_client(trainer, started):
    version, follower, model = started
    for files in 2, 2, 1, 3:
        before, version = version, stepped(version)
        update = update_to(follower, trainer.upload(version, files=files))
        assert_has_only(update, before, version)
        update.apply(model)
        assert_same(model, version)


def test_a_dense_step_and_a_replaced_tensor_come_whole(trainer, started):
    version, follower, model = started
    version = stepped(version, 0.7)
    update_to(follower, trainer.push(version)).apply(model)
    assert_same(model, version)
    version = stepped(version) | {"layers.0.weight": weights(1)["layers.0.weight"]}
    update = update_to(follower, trainer.push(version))
    assert [name for name, indices, _ in update.changes() if indices is None] == ["layers.0.weight"]
    update.apply(model)
    assert_same(model, version)


@pytest.mark.parametrize("misfit", [{"norm": torch.ones(65)}, {"norm": torch.ones(64).half()}, {"z": torch.ones(2)}], ids=["shape", "type", "name"])
def test_a_tensor_that_does_not_fit_is_refused_before_any_is_changed(trainer, started, misfit):
    before, follower, model = started
    version = stepped(before) | misfit
    update = update_to(follower, trainer.push(version))
    with pytest.raises(granary.TensorError, match=repr(*misfit)):
        update.apply(model)
    assert_same(model, before)
    assert update.shapes == {name: tensor.shape for name, tensor in version.items()}
    rebuilt = blank(version)
    update.apply(rebuilt)
    assert_same(rebuilt, version)


@pytest.mark.parametrize("deterministic", [False, True])
def test_every_type_and_odd_tensors(trainer, deterministic):
    version = {"odd": torch.ones(3, dtype=torch.uint8), "scalar": torch.tensor(1.0), "empty": torch.ones(0, 4), "näme\n": torch.ones(5)}
    for name, dtype in DTYPES.items():
        version[name] = torch.randint(2 if dtype == torch.bool else 256, (300, 200 * dtype.itemsize), dtype=torch.uint8).view(dtype)
    model = blank(version) | {"F32": torch.zeros(200, 300).t(), "BF16": torch.nn.Parameter(torch.zeros(300, 200).bfloat16())}
    commit = trainer.push(version, files=1)
    with granary.Follower(trainer.repo) as follower:
        update_to(follower, commit).apply(model)
        assert_same(model, version)
        version = stepped(version) | {"scalar": torch.tensor(float("nan"))}
        update = update_to(follower, trainer.push(version, files=1))
        assert {name: values.dtype for name, indices, values in update.changes() if indices is not None and name in DTYPES} == DTYPES
        torch.use_deterministic_algorithms(deterministic)
        try:
            update.apply(model)
        finally:
            torch.use_deterministic_algorithms(False)
        assert_same(model, version)


def test_tied_weights_reach_every_name(trainer):
    def module():
        return torch.nn.ModuleDict({"embed": torch.nn.Embedding(500, 64), "head": torch.nn.Linear(64, 500, bias=False)})

    tied, untied, version = module(), module(), {"embed.weight": torch.randn(500, 64)}
    tied["head"].weight = tied["embed"].weight
    layout = {"files": 1, "metadata": {"format": "pt", "head.weight": "embed.weight"}}
    commit = trainer.push(version, **layout)
    with granary.Follower(trainer.repo) as follower:
        for _ in range(2):
            update = update_to(follower, commit)
            for model in tied, untied:
                update.apply(model)
                assert_same(model.state_dict(), version | {"head.weight": version["embed.weight"]})
            version = stepped(version)
            commit = trainer.push(version, **layout)
    assert tied["head"].weight is tied["embed"].weight


def test_a_damaged_copy_is_mended_before_anything_is_handed_over(trainer, started):
    version, follower, model = started
    for changed in "layers.", "layers.0":  # The damaged file is patched, and then it is not.
        for path in list(shared_memory(follower.pid).values())[:2]:
            with open(path, "r+b") as damaged:
                damaged.seek(1_000_000)
                damaged.write(b"\x55" * 100_000)
        version = version | stepped({name: tensor for name, tensor in version.items() if name.startswith(changed)})
        commit = trainer.push(version)
        update_to(follower, commit).apply(model)
        assert_same(model, version)
        with granary.Follower(trainer.repo) as newcomer:
            assert_same({name: values for name, _, values in update_to(newcomer, commit).changes()}, version)


def test_a_commit_that_is_no_checkpoint_is_passed_over(cluster, trainer, caplog):
    (trainer.folder / "card").mkdir()
    (trainer.folder / "card" / "README.md").write_text("No weights yet.")
    cluster.run("push", trainer.repo, trainer.folder / "card")
    version = weights()
    model = blank(version)

    def await_warning(text):
        eventually(lambda: follower.poll(0.01) is None and text in caplog.text)

    with granary.Follower(trainer.repo) as follower:
        await_warning("has no safetensors")
        update_to(follower, trainer.push(version)).apply(model)
        memory = set(shared_memory(follower.pid))
        folder = trainer.write(stepped(version))
        shard = folder / "model-00002-of-00002.safetensors"
        shard.write_bytes(shard.read_bytes().replace(b"layers.3.", b"layers.0.", 1))
        cluster.run("push", trainer.repo, folder)
        await_warning('have the tensor "layers.0.weight"')
        version = stepped(version)
        update = update_to(follower, trainer.push(version))
        update.apply(model)
        assert_same(model, version)
        assert set(shared_memory(follower.pid)) == memory, "the bad commit is to be undone, so that the next has its bases"


def test_a_wrong_name_fails_at_once(cluster, repo):
    with pytest.raises(granary.GranaryError, match=f"cannot follow revision main of {repo}"):
        granary.Follower(repo)


def test_a_model_that_ties_tensors_takes_them_only_while_they_are_equal(trainer):
    shared = torch.zeros(500, 64)
    model, equal = {"embed": shared, "head": shared}, torch.randn(500, 64)
    commit = trainer.push({"embed": equal, "head": equal}, files=1)
    with granary.Follower(trainer.repo) as follower:
        update_to(follower, commit).apply(model)
        for version in {"embed": equal} | stepped({"head": equal}), stepped({"embed": equal, "head": equal}):
            with pytest.raises(granary.TensorError, match="ties"):
                update_to(follower, trainer.push(version, files=1)).apply(model)
            assert torch.equal(shared, equal)
        equal = stepped({"both": equal})["both"]  # The refused steps have left the two with different indices.
        update_to(follower, trainer.push({"embed": equal, "head": equal}, files=1)).apply(model)
        assert torch.equal(shared, equal)


def test_a_module_whose_state_dict_has_copies_is_refused(trainer):
    model = torch.nn.BatchNorm1d(8)
    version = {name: tensor + 1 for name, tensor in model.state_dict().items()}
    before = {name: tensor.clone() for name, tensor in model.state_dict().items()}
    hook = model.register_state_dict_post_hook(lambda _, state, *__: state.update(bias=state["bias"].clone()))
    commit = trainer.push(version, files=1)
    with granary.Follower(trainer.repo) as follower:
        update = update_to(follower, commit)
        with pytest.raises(granary.TensorError, match="copy of 'bias'"):
            update.apply(model)
        assert_same(model.state_dict(), before)
        hook.remove()
        update.apply(model)
        assert_same(model.state_dict(), version)


def test_a_second_model_that_has_missed_an_update_gets_it_with_the_next(trainer, started):
    version, follower, first = started
    second = {name: tensor.clone() for name, tensor in version.items()}
    update = update_to(follower, trainer.push(version := stepped(version)))
    update.apply(first)
    with pytest.raises(granary.TensorError):
        update.apply({})
    update = update_to(follower, trainer.push(version := stepped(version)))
    update.apply(second)
    assert_same(second, version)
    assert_has_only(update_to(follower, trainer.push(after := stepped(version))), version, after)


def test_a_forked_worker_keeps_no_weights(started):
    assert shared_memory(os.getpid())
    worker = multiprocessing.get_context("fork").Process(target=lambda: sys.exit(len(shared_memory(os.getpid()))))
    worker.start()
    worker.join()
    assert worker.exitcode == 0
