"""The provider's UserInfo takes 5 s, of the 15 s that the hub allows it, while somebody creates a repository every 3 s."""

import threading
import time

from rig import CONTROL, Browser, Fault, run


def test(c):
    c.granary("org", "add", "lab")
    c.granary("org", "add-group", "lab", "research", "--role", "write")
    c.provider.people["a"] = {"preferred_username": "alice", "groups": ["research"]}
    token, asked, waits, done = c.user("job"), [], [0], threading.Event()

    def slowly(path):
        if path == "/userinfo":
            asked.append(path)
            time.sleep(5)

    def create():
        for n in range(40):
            if CONTROL or done.wait(3):
                return
            began = time.time()
            c.http("POST", "/api/repos/create", token, {"name": f"run-{n}"})
            waits.append(time.time() - began)

    c.provider.before = slowly
    job = threading.Thread(target=create)
    job.start()
    began = time.time()
    page = Browser(c, "a").sign_in()
    done.set()
    took = time.time() - began
    job.join()
    seen = f"after {took:.0f} s and {len(asked)} calls of UserInfo; the other user's creations waited up to {max(waits):.1f} s"
    if not page.ok:
        raise Fault(f"the sign-in ended with {page!r:.100} {seen}")
    return "signed in " + seen


run(test)
