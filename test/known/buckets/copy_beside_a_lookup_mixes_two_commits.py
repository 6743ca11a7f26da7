"""A copy to a bucket must not save the large file of one commit and the small file of the next.

The source gets a commit during the copy, and another thread of the copy's process then looks up a file there. With --control no thread does."""

import threading
from pathlib import Path

from rig import CONTROL, LEAST, Cluster, Missed, finish, main, may_miss, python, until
from rig.proxies import client_proxy

JOB = """
    import threading

    def look():
        while not os.path.exists(sys.argv[1]):
            time.sleep(0.1)
        if sys.argv[3] == "looks":
            api.get_paths_info("admin/m", ["model.bin"])
        open(sys.argv[2], "w").close()

    threading.Thread(target=look, daemon=True).start()
    api.copy_files("hf://admin/m/", "hf://buckets/admin/b/")"""


def test(c):
    api, once, held, go = c.api(), threading.Lock(), threading.Event(), threading.Event()
    api.create_repo("admin/m")
    api.create_bucket("admin/b")
    c.commit("admin/m", {"model.bin": b"\0old", "state.json": b"old"})

    def before(_, path):
        if path.endswith("/state.json") and once.acquire(blocking=False):
            held.set()
            go.wait()

    changed, looked = Path(c.path("changed")), Path(c.path("looked"))
    job = c.spawn(python(JOB, changed, looked, "rests" if CONTROL else "looks"), endpoint=client_proxy(c.endpoint, before=before))
    until("the copy to ask for the small file", held.is_set)
    c.commit("admin/m", {"model.bin": b"\0new", "state.json": b"new"})
    changed.touch()
    until("the other thread", looked.exists)
    go.set()
    code, out = finish(job)
    if "the source changed" in out:
        return True, "the copy was refused"
    if code != 0:
        raise Missed("the copy failed: " + out[-300:])
    large, small = (c.http("/buckets/admin/b/resolve/" + path)[1] for path in ("model.bin", "state.json"))
    return (large, small) != (b"\0old", b"new"), f"the copy exited 0, and the bucket has {large} and {small}"


main(may_miss(test), Cluster(*LEAST))
