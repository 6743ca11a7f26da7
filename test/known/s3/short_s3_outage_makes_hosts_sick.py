"""The S3 service answers every request with 503 SlowDown for 20 s, while a user downloads. Some of its hosts go on answering probes, so the
leader blames them: their shards are marked missing, and they are sick for two hours. --control has the same outage with no download."""

import time

from rig import CONTROL, finish, hf, main, say, wait
from rig.s3 import InS3


def test(c):
    c.setup()
    for i in range(3):
        c.push("admin/m", f"w{i}.bin")
    c.placed()
    c.drop_caches()
    c.s3.fault = lambda h, _: h.refuse(503, "SlowDown", "Please reduce your request rate.")
    download = None if CONTROL else c.spawn(hf("download", "admin/m"))
    time.sleep(20)
    c.s3.fault = lambda h, _: False
    download and say("the download exited", finish(download, 60)[0])
    time.sleep(10)
    wait(lambda: c.states() == {"up": 30}, 30, 2)
    states = c.states()
    return "sick" not in states, f"well after the outage the hosts are {states}; status warns of {c.status().get('warnings') or 'nothing'}"


main(test, InS3())
