"""`retain --last 2` must keep a job's last whole checkpoint, however often the job dies afterwards.

Each job makes some whole checkpoints, in commits of its own, and then dies during every later upload.
With --control the jobs die as often, in ways that retention knows: always after the same file, in a folder for each step,
before a file that is a large one, or with as many shards as before. Name cases to run only those."""

import json
import os

from rig import CONTROL, Proxy, chosen, finish, run

WHOLE, DYING = range(1, 4), range(4, 12)


def weights():
    return os.urandom(200_000)


def save(c, repo, files):
    for path, data in files.items():
        commit = c.api.upload_file(path_or_fileobj=data, path_in_repo=path, repo_id=repo).oid
    return commit, files


def ranks_die_in_turn(c, repo):
    """Two ranks each overwrite their shard. Whichever is first commits, and the job dies."""
    for _ in WHOLE:
        whole = save(c, repo, {"a.safetensors": weights(), "b.safetensors": weights()})
    for step in DYING:
        save(c, repo, {"a.safetensors" if CONTROL or step % 2 else "b.safetensors": weights()})
    return whole


def steps_in_one_folder(c, repo):
    """Two shards have the step in their names. The job deletes all but its newest four files, and dies after each step's first."""
    held = []
    for step in [*WHOLE, *DYING, *range(12, 20)]:
        files = {}
        for rank in "ab" if step in WHOLE else "a":
            if len(held) == 4:
                c.put(repo, {}, delete=[held.pop(0)])
            held.append(f"step-{step}/{rank}.safetensors" if CONTROL else f"{rank}_{step}.safetensors")
            files[held[-1]] = weights()
            commit = save(c, repo, {held[-1]: files[held[-1]]})[0]
        if step in WHOLE:
            whole = commit, files
    return whole


def gains_a_rank(c, repo):
    """The job restarts with three ranks, and always dies before the third has sent its shard."""
    for _ in WHOLE:
        whole = save(c, repo, {"a.safetensors": weights(), "b.safetensors": weights()})
    for _ in DYING:
        save(c, repo, {f"{rank}.safetensors": weights() for rank in ("a" if CONTROL else "ab")})
    return whole


def dies_before_its_state(c, repo):
    """The job overwrites its weights, and dies before the commit of trainer_state.json."""
    state = "trainer_state.pt" if CONTROL else "trainer_state.json"  # a large file, or a regular one
    for step in WHOLE:
        whole = save(c, repo, {"model.safetensors": weights(), state: json.dumps({"step": step}).encode()})
    for _ in DYING:
        save(c, repo, {"model.safetensors": weights()})
    return whole


def large_folder_grows(c, repo):
    """upload_large_folder of 1.32 commits 50 files at a time. The job goes from 50 shards to 52, and is killed after each first commit."""
    for step in range(8):
        dies = step >= 2
        files = {f"shard-{i}.safetensors": os.urandom(20_000) for i in range(52 if dies or CONTROL else 50)}
        proxy = Proxy(c, on_answer=lambda line: job.kill() if dies and b"/commit/" in line else None)
        job = c.python(
            "api.upload_large_folder(*sys.argv[1:], repo_type='model', num_workers=4, print_report=False)",
            repo,
            c.folder(f"step-{step}", files),
            release="1.32",
            HF_ENDPOINT=proxy.url,
        )
        code, out = finish(job, 40)
        if code != (-9 if dies else 0):
            raise RuntimeError(out)
        if not dies:
            whole = c.api.model_info(repo).sha, files
    return whole


def test(c):
    jobs, faults = {}, []
    for job in chosen([ranks_die_in_turn, steps_in_one_folder, gains_a_rank, dies_before_its_state, large_folder_grows]):
        repo = c.api.create_repo(job.__name__).repo_id
        rule = c.granary("retain", repo, "--last", "2", check=False)
        if rule.returncode:
            return [], "the rule was refused: " + rule.stderr
        jobs[repo] = job(c, repo)
    c.granary("gc")
    for repo, (commit, files) in jobs.items():
        answers = {path: c.get(repo, commit, path) for path in files}
        lost = [f"{path} {status}" for path, (status, body) in answers.items() if body != files[path]]
        print(repo, "lost:", len(lost), "of", len(files))
        if lost:
            faults.append(f"{repo} lost its last whole checkpoint ({', '.join(lost[:2])})")
    return faults, "every job still has its last whole checkpoint"


run(test)
