"""Threads that write "busy", "idle" and "busy" to one path must all succeed. The last is refused if all have one message of their own,
and the first has yet to get its answer. A proxy holds that answer back. --control gives each commit its own message."""

import threading

from rig import CONTROL, SMALL, Cluster, main
from rig.proxies import client_proxy

PROGRAM = """
import threading, time
def put(n, value):
    try:
        api.upload_file(path_or_fileobj=value, path_in_repo="state", repo_id="admin/m", commit_message=sys.argv[2].format(n))
    except Exception as e:
        print(f"commit {n}:", e)
api.create_repo("m")
first = threading.Thread(target=put, args=(1, b"busy"))
first.start()
while first.is_alive() and not os.path.exists(sys.argv[1]):
    time.sleep(0.1)
put(2, b"idle")
put(3, b"busy")
first.join()
"""


def test(c):
    landed, commits, third = c.path("landed"), [], threading.Event()

    def after(_, path):
        if "/commit/" in path:
            commits.append(path)
            if len(commits) == 1:
                open(landed, "w").close()
                third.wait(60)
            elif len(commits) == 3:
                third.set()
        return True

    r = c.python(PROGRAM, landed, "state {}" if CONTROL else "state", endpoint=client_proxy(c.endpoint, after=after))
    return "412" not in r.stdout, r.stdout.strip() or "all three commits landed"


main(test, Cluster(*SMALL))
