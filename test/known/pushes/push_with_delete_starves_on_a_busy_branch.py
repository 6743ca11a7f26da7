"""docs/push.md: a push commits, or fails within its time. With --delete, the gateway lists the whole branch, and starts again whenever the head has
moved meanwhile, with no bound and no turn. Here evaluators commit small results at other paths, and the trainer's push never ends until they stop.
--control pushes without --delete."""

import os
import threading
import time

from rig import BIN, CONTROL, SMALL, Cluster, finish, main, say
from rig.calls import Caller, small, timed
from rig.nodes import cpu_seconds

FILES, PAUSE, PATIENCE = 200_000, 0.2, 60  # A revision may have 1,000,000 files.


def test(c):
    def push(step, *flags):
        folder = c.folder(f"out{step}", {f"step-{step}/model.safetensors": os.urandom(1 << 20)})
        return c.spawn([BIN, "push", "admin/run", folder, *flags])

    finish(push(0))
    caller = Caller(c)
    for at in range(0, FILES, 10_000):
        caller.commit("admin/run", [small(f"rollouts/{i // 100}/{i}.json", b"{}") for i in range(at, min(at + 10_000, FILES))])
    (code, said), quiet = timed(lambda: finish(push(1, "--delete=step-*")))
    say(f"on a quiet branch the push exits {code} after {quiet:.1f} s")
    over, made = threading.Event(), []

    def evaluate():
        while not over.wait(PAUSE):
            made.append(caller.commit("admin/run", [small(f"results/{len(made)}.json", b"{}")]))

    evaluator = threading.Thread(target=evaluate, daemon=True)
    evaluator.start()
    gateway = c.pid(c.names("gateway")[0])
    child, began, cpu = push(2, *([] if CONTROL else ["--delete=step-*"])), time.time(), cpu_seconds(gateway)
    while child.poll() is None and time.time() - began < max(PATIENCE, 20 * quiet):
        time.sleep(0.1)
    ended, took, cpu = child.poll() is not None, time.time() - began, cpu_seconds(gateway) - cpu
    over.set()
    evaluator.join()
    (code, said), after = timed(lambda: finish(child, 30))
    return ended, (
        f"beside {len(made)} commits to other paths, a push that needs {quiet:.1f} s had {'' if ended else 'not '}ended after {took:.0f} s, with {cpu:.0f} s of the "
        f"gateway's cores. {after:.1f} s after they stopped it had exited {code}: {said[-200:]}"
    )


main(test, Cluster(*SMALL))
