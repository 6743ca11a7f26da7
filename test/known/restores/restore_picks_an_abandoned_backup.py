"""A restore picks a backup that the hub had abandoned, and the head of a branch is then a lost file.

The stock client commits a step while its bundle is staged whole, because the hosts are slow to give its base and take no shards for now.
The operator runs `control backup`, which waits for one host that stalls on the index, and presses Ctrl-C. The hub abandons that backup,
and so drops the staged bundle when the step becomes a patch. But the backup stays on the hosts, and a restore takes it as the newest.

Right: every file of the restored catalog can be read. With --control the backup is left to finish.
"""

import re
import signal
import time

from rig import BIN, CONTROL, Deployment, finish, main, may_miss, until, wait, weights
from rig.proxies import BREAK

FILE = "model.safetensors"
slow, indexed = set(), set()


def host_link(name, request, _, answered):
    if re.match(rb"(GET|POST) /v1/pieces/[0-7]", request) and not answered:  # all but those of backups
        wait(lambda: "reads" not in slow, 15, 0.1)
    elif re.match(rb"PUT /v1/pieces/[0-7]", request) and "writes" in slow:
        return BREAK
    elif re.match(rb"PUT /v1/pieces/8\w{15}-80{15}-", request):
        if answered:
            indexed.add(name)
        elif name == "host-31":
            wait(lambda: "index" not in slow, 15, 0.1)
    return None


@may_miss
def test(c):
    c.faults["host"] = host_link
    c.setup()
    first = weights.first(2 << 20)
    steps = [weights.safetensors(first), weights.safetensors(weights.trained(first, 1))]
    c.push("admin/m", FILE, steps[0])
    c.placed()
    c.backup()
    c.drop_caches()

    slow.update(["reads", "writes", "index"])
    indexed.clear()
    c.push("admin/m", FILE, steps[1])
    backup = c.spawn([BIN, "control", "backup"])
    until("the other hosts to have the index", lambda: len(indexed) == 31)
    if CONTROL:
        slow.remove("index")
    else:
        backup.send_signal(signal.SIGINT)
    finish(backup)
    time.sleep(1)
    slow.discard("index")
    time.sleep(3)  # the leader abandons the backup
    if c.status()["patches"]["bundles"]:
        return True, "the race was missed: the step became a patch too soon"
    slow.remove("reads")
    until("the patch", lambda: c.status()["patches"]["bundles"], 20)
    c.granary("gc")  # so that the stagers have deleted their copies
    c.granary("fsck")
    kept = [b["id"] for b in c.status()["backups"]]
    c.drop_caches()  # a kept copy that happens to be left would rescue the bundle

    controls = c.names("control")
    c.kill(*controls)
    c.empty(*controls)
    members = c.names("stager", "gateway")
    c.kill(*members)
    slow.clear()
    restore = c.granary("control", "restore", "--dir", c.dir(controls[0]), "--hosts", ",".join(map(c.peer, c.names("host")[:3])))
    c.start(*controls)
    c.ready(*controls)
    c.start(*members)
    c.ready(*members)
    wait(lambda: c.granary("fsck", check=False).returncode == 0, 15, 2)
    status, body = c.get("admin/m", FILE, timeout=25)
    return status == 200 and body in steps, (
        f"the hub kept backups {kept}; {re.search(r'Restoring backup [0-9]+', restore.out)[0]}; "
        f"the download gives {status} {body[:150] if status != 200 else ''}; fsck: {c.granary('fsck', check=False).out}"
    )


main(test, Deployment())
