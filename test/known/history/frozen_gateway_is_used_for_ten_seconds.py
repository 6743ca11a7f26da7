"""operations.md says that HAProxy stops using a frozen gateway "after about 2 s". This measures it, and allows 5 s.

A read that goes to the frozen gateway in that time is never closed. --control kills the gateway in place of freezing it."""

import signal
import threading
import time

import rig


def run(control):
    with rig.Cluster("--hosts", "30", "--staging-size", "256MiB", "--cache-size", "128MiB") as c:
        proxy, stuck, threads = c.start_haproxy(), [0], []
        time.sleep(3)
        c.send(signal.SIGKILL if control else signal.SIGSTOP, "gateway-1")
        start = time.time()

        def ask():
            began = time.time() - start
            if rig.request("GET", proxy + "/api/whoami-v2", c.token, timeout=2).status != 200:
                stuck.append(began)

        while time.time() - start < 18:
            for _ in range(3):
                threads.append(threading.Thread(target=ask))
                threads[-1].start()
            time.sleep(0.1)
        for t in threads:
            t.join()
    return max(stuck) < 5, f"the last request that got no answer began {max(stuck):.1f} s after the gateway stopped"


rig.main(run)
