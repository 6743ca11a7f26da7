"""Three processes of one user, with four threads each, keep setting a bucket's status file to one of three words. Nothing fails and
nothing is sent twice, but some get a 412, since another's equal batch is not yet known to be answered. --control gives each its own path."""

from rig import CONTROL, LEAST, Cluster, RigError, finish, main, python

JOB = f"""
    import random
    from concurrent.futures import ThreadPoolExecutor
    from huggingface_hub.errors import HfHubHTTPError

    def write(thread):
        path, refused = f"status-{{os.getpid()}}-{{thread}}" if {CONTROL} else "status", 0
        for _ in range(30):
            try:
                api.batch_bucket_files("admin/runs", add=[(random.choice([b"training", b"saving", b"idle"]), path)])
            except HfHubHTTPError as e:
                if e.response.status_code != 412:
                    raise
                refused += 1
        return refused

    print(sum(ThreadPoolExecutor(4).map(write, range(4))))"""


def test(c):
    c.api().create_bucket("admin/runs")
    ends = [finish(job, 200) for job in [c.spawn(python(JOB)) for _ in range(3)]]
    if any(code != 0 for code, _ in ends):
        raise RigError(f"a job failed: {ends}")
    refused = sum(int(said.split()[-1]) for _, said in ends)
    return refused == 0, f"{refused} of 360 plain writes got a 412"


main(test, Cluster(*LEAST))
