"""A process that copies a folder after each step must be able to do so again, while nothing else writes to the repository.

The folder has 500 files, which fill one lookup of the client. With --control it has 499."""

from rig import CONTROL, LEAST, Cluster, RigError, main

JOB = """
    repo, names = api.create_repo("model").repo_id, [f"{i}.bin" for i in range(int(sys.argv[1]))]
    for step in range(2):
        api.create_commit(repo, [CommitOperationAdd("last/" + n, f"{step} {n}".encode()) for n in names], commit_message=f"Step {step}")
        api.create_commit(repo, [CommitOperationCopy("last/" + n, "best/" + n) for n in names], commit_message=f"Keep step {step}")
        print("copied", step)"""


def test(c):
    job = c.python(JOB, "499" if CONTROL else "500", check=False)
    if job.returncode and "while it was being copied" not in job.out:
        raise RigError("the job failed for another reason: " + job.out[-500:])
    return job.returncode == 0, f"{job.stdout.count('copied')} of 2 copies were made. {job.stderr[-160:] if job.returncode else ''}"


main(test, Cluster(*LEAST))
