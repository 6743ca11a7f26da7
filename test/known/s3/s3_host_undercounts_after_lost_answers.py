"""Every second PUT of a shard takes effect, and its answer is lost. The host does not count those objects, yet subtracts them when
they are deleted. So its figure, by which --capacity bounds the bill, stays far below what the bucket holds. --control loses no answer."""

import itertools

from rig import CONTROL, main, may_miss, wait
from rig.s3 import InS3, is_shard
from rig.script import stats


def test(c):
    c.setup()
    puts = itertools.count()

    def lose_answers(h, body):
        if h.command == "PUT" and "/host-0/" in h.path and is_shard(h.path) and next(puts) % 2 == 0 and not CONTROL:
            h.ask(body)
            raise ConnectionError

    def figures():
        return next(n["used_bytes"] for n in c.status()["nodes"] if n["name"] == "host-0"), sum(s.st_size for s in stats(c.s3.shards("host-0")))

    def agree():
        told, held = figures()
        return told >= 0.9 * held

    c.s3.fault = lose_answers
    for i in range(4):
        c.push("admin/m", f"w{i}.bin")
        c.placed(45)
    c.s3.fault = lambda h, _: False
    c.granary("gc")
    right, (told, held) = wait(agree, 40, 2), figures()
    return right, f"after a cleanup, status says that host-0 uses {told} bytes, and its bucket holds {held}"


main(may_miss(test), InS3())
