"""A Follower fetches a step while it is pushed, and keeps its one copy safe from a push that is never committed."""

import subprocess

from following import Trainer, assert_same, blank, eventually, shared_memory, stepped, update_to, weights

import granary
from granary._process import PROGRAM


def test_early_pieces_are_held_and_used_only_for_their_own_commit(cluster, repo, tmp_path):
    trainer, version = Trainer(cluster, repo, tmp_path), weights()
    model, commit = blank(version), trainer.push(version, files=1)
    last_part = tmp_path / "last"
    last_part.mkdir()
    with granary.Follower(repo) as follower:
        update_to(follower, commit).apply(model)
        copy = set(shared_memory(follower.pid))

        def begin(tensors, step):
            """Returns the first part's push, once the follower holds its patch."""
            before, base = set(shared_memory(follower.pid, "patches")), f"--base={tmp_path / str(trainer.steps)}"
            push = subprocess.Popen([PROGRAM, "push", repo, trainer.write(tensors, files=1), base, "--early", "--part=0/2", f"--step={step}"])
            eventually(lambda: set(shared_memory(follower.pid, "patches")) - before)
            return push

        version = stepped(version)
        with begin(version, "committed") as push:
            held = set(shared_memory(follower.pid, "patches"))
            (last_part / "notes.txt").write_text("The step is whole.")
            commit = cluster.run("push", repo, last_part, "--part=1/2", "--step=committed")
        update_to(follower, commit).apply(model)
        assert_same(model, version)
        assert set(shared_memory(follower.pid, "patches")) <= held, "nothing was to be fetched after the commit"

        base = trainer.steps
        with begin(stepped(version), "abandoned") as push:
            push.kill()
        (tmp_path / str(base)).rename(tmp_path / "base")
        version = stepped(version)
        update = update_to(follower, trainer.push(version, f"--base={tmp_path / 'base'}", files=1))
        assert all(indices is not None for _, indices, _ in update.changes())
        update.apply(model)
        assert_same(model, version)
        assert set(shared_memory(follower.pid)) == copy
