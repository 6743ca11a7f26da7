"""Three hosts are drained, so their shards of a backup move. Twenty others then list every shard and give none, and the restore fails,
although ten hosts have a good shard each.

Right: the restore works. With --control the twenty give nothing either, but list only their own shards.
"""

import glob
import os
import shutil

from rig import CONTROL, Deployment, main, may_miss
from rig.proxies import BREAK, node_proxy


@may_miss
def test(c):
    c.setup()
    spares = c.names("host")[30:]
    c.granary("drain", *spares)
    c.backup()
    c.granary("drain", "--cancel", *spares)
    # A piece's file is named GENERATION-ATTEMPT-INDEX, and the attempt of a backup's first segment is 8000000000000001.
    shards = lambda: {h: p for h in c.names("host") for p in glob.glob(c.dir(h) + "/*/*/*-8000000000000001-??")}
    first = [h for h, path in sorted(shards().items(), key=lambda item: item[1][-2:])]
    c.granary("drain", *first[:3])
    controls, liars = c.names("control"), first[3:23]
    c.kill(*first[:3], *controls)
    c.empty(*first[:3], *controls)
    have = shards()
    if len({path[-2:] for h, path in have.items() if h not in liars}) < 10 or not have.keys() >= set(liars):
        return True, "the race was missed: the shards are not where they were sent"
    for h in liars:
        c.proxies[h] = node_proxy(c.conf[h]["listen"], lambda request, *_: BREAK if request.startswith(b"GET /v1/pieces/") else None)
        for claim in (f"{have[h][:-2]}{i:02x}" for i in range(0 if CONTROL else 30)):
            if not os.path.exists(claim):
                shutil.copy(have[h], claim)
    r = c.granary("control", "restore", "--dir", c.dir("control-0"), "--hosts", ",".join(map(c.peer, have)), check=False, timeout=70)
    return r.returncode in (0, 124), f"the restore exited {r.returncode}: {r.out.splitlines()[-1]}"


main(test, Deployment(hosts=33))
