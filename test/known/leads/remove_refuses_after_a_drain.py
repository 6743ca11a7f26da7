"""While users push, `drain` says that a stager is empty and ready to remove, and the `remove` that follows refuses.

Right: `remove` succeeds after every drain that did. --control has no pushes. It is a race, which may be missed.
"""

import threading
import time

from rig import CONTROL, Deployment, RigError, main, may_miss

PUSH = """
import os, time
end = time.time() + 4
while time.time() < end:
    api.upload_file(path_or_fileobj=os.urandom(1_200_000), path_in_repo=f"{os.getpid()}.bin", repo_id="admin/m")
"""


@may_miss
def test(c):
    c.setup()
    c.python("api.create_repo('admin/m')")
    done = threading.Event()

    def push():
        while not done.is_set() and not CONTROL:
            c.python(PUSH, check=False)

    pushers = [threading.Thread(target=push) for _ in range(3)]
    for t in pushers:
        t.start()
    try:
        end, tries = time.time() + 70, 0
        while time.time() < end:
            name, tries = f"stager-{tries % 5}", tries + 1
            time.sleep(0.5)
            drain = c.granary("drain", name)
            remove = c.granary("remove", name, check=False)
            if "may still hold data" in remove.out:
                return False, f"try {tries}: {drain.out}; then {remove.out}"
            if remove.returncode:
                raise RigError(remove.out)
            c.stop(name)
            c.empty(name)
            c.start(name)
            c.ready(name)
        return True, f"{tries} stagers were drained and removed"
    finally:
        done.set()
        for t in pushers:
            t.join()


main(test, Deployment(stagers=5))
