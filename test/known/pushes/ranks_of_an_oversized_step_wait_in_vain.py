"""docs/limits.md: a request past a limit is refused with a reason. Twelve ranks bring 22,000 files each, which is far past a commit's limit. The gateway lacks the memory to
join them, and tells only the last rank so. The others hear that it "has not answered", until their --timeout of 30 minutes.
--control has 2,200 files each, which is also past the limit, and all are refused. The script sends the requests of `granary push` itself, to spare the files."""

import base64
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, SMALL, Cluster, main
from rig.calls import Caller, large

RANKS, FILES, PATIENCE = 12, 2200 if CONTROL else 22_000, 30


def test(c):
    data, refused, end = os.urandom(9000), [], time.time() + 150
    c.granary("push", "admin/run", c.folder("out", {"first.bin": data}))

    def rank(part):
        caller, sender = Caller(c), {"step": "s", "part": part, "sender": base64.b64encode(os.urandom(16)).decode()}
        status, body = caller.push("admin/run", [large(f"state/__{part}_{i}.distcp", data) for i in range(FILES)], "", parts=RANKS, **sender)
        while status == 200 and "commit" not in json.loads(body) and time.time() < (refused[0] + PATIENCE if refused else end):
            status, body = caller.ask("POST", "/api/models/admin/run/part-wait/main", {**sender, "confirm": json.loads(body).get("call")})
        refused.append(time.time())
        return status, body[:160].decode()

    with ThreadPoolExecutor(RANKS) as pool:
        answers = list(pool.map(rank, range(RANKS)))
    waiting = sum(status == 200 for status, _ in answers)
    return (
        not waiting,
        f"{waiting} of {RANKS} ranks were still waiting {time.time() - refused[0]:.0f} s after the first refusal: {sorted(set(answers))}",
    )


main(test, Cluster(*SMALL))
