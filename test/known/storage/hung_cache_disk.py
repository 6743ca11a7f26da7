"""One gateway's cache disk stops answering reads, and downloads hang, also through the healthy gateways.

"A slow, full or broken disk costs hits, and never fails a read." A file of 200 MB is downloaded once, so that the
gateways' disks have it. Then reads of gateway-0's disk hang, and `hf download` runs through each gateway at once.
Stagers and hosts are well, and could send the file in a second or two.

--control leaves the disk alone. --slow SECONDS makes each read take that long in place of hanging.
"""

import concurrent.futures
import hashlib
import os
import sys
import time

import rig

rig.own_mounts()
LIMIT = 150


def test(c):
    c.start("--hosts", "30", "--cache-size", "256MiB", "--gateway-memory", "1GiB")
    c.give_disks("gateway-0", kind="fuse")
    path, want = c.file("model.bin", 200 << 20)
    c.hf("upload", "admin/m", path, "model.bin")
    for name in c.names("gateway"):
        assert c.sha256("admin/m", "model.bin", endpoint=c.nodes[name]["url"]) == want
    time.sleep(3)
    rig.log("pages on the disk of gateway-0:", len(os.listdir(os.path.join(c.folder("gateway-0"), "pages-v2"))))
    c.kill("gateway-1")  # it starts again with an empty cache, so that it has to borrow
    time.sleep(0.5)
    rig.shutil.rmtree(os.path.join(c.folder("gateway-1"), "pages-v2"))
    c.sim("start", "gateway-1")
    time.sleep(3)
    if "--slow" in sys.argv:
        c.disks["gateway-0"].before_read = lambda _: c.disks["gateway-0"].ended.wait(float(sys.argv[sys.argv.index("--slow") + 1]))
    elif not rig.CONTROL:
        c.disks["gateway-0"].hang_reads()

    def download(name):
        began, to = time.time(), os.path.join(c.tmp, "from-" + name)
        r = c.hf("download", "admin/m", "model.bin", "--local-dir", to, timeout=LIMIT, check=False, HF_ENDPOINT=c.nodes[name]["url"])
        good = r.returncode == 0 and hashlib.sha256(open(os.path.join(to, "model.bin"), "rb").read()).hexdigest() == want
        words = f"{name}: {'right' if good else 'failed (' + r.stderr.strip()[-120:] + ')'} after {time.time() - began:.0f} s"
        rig.log(words)
        return good and time.time() - began < 45, words

    with concurrent.futures.ThreadPoolExecutor() as pool:
        results = list(pool.map(download, c.names("gateway")))
    try:
        ready = c.request("/readyz", endpoint=c.nodes["gateway-0"]["url"]).status
    except Exception as e:
        ready = repr(e)
    return all(ok for ok, _ in results), "; ".join(
        words for _, words in results
    ) + f"; /readyz of gateway-0: {ready}, state: {c.states()['gateway-0']}"


rig.main(test)
