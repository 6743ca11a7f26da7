"""docs/backup.md: a restore takes the newest backup. `control backup` is interrupted while its index is on slow links to the hosts.
The leader finds no index, abandons the backup and deletes its shards. The index then arrives, and stays. A restore picks that backup, and fails.

With --control the backup is left to finish."""

import glob
import re
import signal
import time

from rig import BIN, CONTROL, Deployment, finish, main, may_miss, until, wait

slow, held = set(), set()


def host_link(name, request, _, answered):
    if slow and not answered and re.match(rb"PUT /v1/pieces/8\w{15}-80{15}-", request):
        held.add(name)
        wait(lambda: not slow, 40, 0.1)


@may_miss
def test(c):
    def pieces():
        return {path for host in c.names("host") for path in glob.glob(c.dir(host) + "/**/8*-8*-*", recursive=True)}

    c.faults["host"] = host_link
    c.setup()
    c.backup()
    sound = pieces()
    slow.add("index")
    backup = c.spawn([BIN, "control", "backup"])
    until("the index to be on its way", lambda: len(held) == 30, 20)
    if not CONTROL:
        backup.send_signal(signal.SIGINT)
        until("the backup to be abandoned", lambda: pieces() <= sound, 20)
        time.sleep(3)
    slow.clear()
    finish(backup)
    time.sleep(5)
    warnings, controls = c.status()["warnings"], c.names("control")
    c.kill(*controls)
    c.empty(*controls)
    r = c.granary("control", "restore", "--dir", c.dir(controls[0]), "--hosts", ",".join(map(c.peer, c.names("host")[:3])), check=False)
    return r.returncode == 0, f"status warned of {warnings}, and the restore exited {r.returncode}: {r.out[-200:]}"


main(test, Deployment(hosts=30))
