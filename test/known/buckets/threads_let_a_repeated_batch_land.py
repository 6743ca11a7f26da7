"""One thread deletes a bucket's file, and the answer is lost. A colleague saves a new file there. The process's other threads
make 150 batches meanwhile, whose cookies push out the deletion's. Its repeat then passes for new, and takes the colleague's file.
With --control the other threads do nothing."""

import threading

from rig import CONTROL, LEAST, Cluster, RigError, finish, main, python, until
from rig.proxies import client_proxy

JOB = """
    from concurrent.futures import ThreadPoolExecutor
    with ThreadPoolExecutor(5) as pool:
        deletion = pool.submit(api.batch_bucket_files, "lab/runs", delete=["best.bin"])
        while list(api.get_bucket_paths_info("lab/runs", ["best.bin"])):
            time.sleep(0.1)
        list(pool.map(lambda i: api.batch_bucket_files("lab/logs", delete=[f"{i}.txt"]), range(int(sys.argv[1]))))
        print("others done", flush=True)
        print("the deletion gave", repr(deletion.exception())[:70])"""


def test(c):
    c.granary("org", "add", "lab")
    colleague = c.api(c.user("bob", "lab"))
    for name in "lab/runs", "lab/logs":
        c.api().create_bucket(name)
    colleague.batch_bucket_files("lab/runs", add=[(b"old", "best.bin")])
    lost = threading.Event()

    def after(_, path):
        return "/runs/batch?" not in path or lost.is_set() or not lost.wait(100)

    job = c.spawn(python(JOB, "0" if CONTROL else "150"), endpoint=client_proxy(c.endpoint, after=after))
    until("the other threads", lambda: "others done" in open(job.log).read())
    colleague.batch_bucket_files("lab/runs", add=[(b"new", "best.bin")])
    lost.set()
    code, said = finish(job)
    if code != 0:
        raise RigError(said)
    kept = list(colleague.get_bucket_paths_info("lab/runs", ["best.bin"]))
    return bool(kept), f"the colleague's new file is {'there' if kept else 'gone'}, and {said.splitlines()[-1]}"


main(test, Cluster(*LEAST))
