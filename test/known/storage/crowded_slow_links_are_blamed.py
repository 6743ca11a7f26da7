"""With TLS, sound hosts on crowded links of 5 kB/s are blamed during `fsck --deep`, and `status` says LOST.

A proxy caps each of 25 hosts' links on the wire, below TLS. Five hosts stay fast. The fault takes about 150 s to show.
Right: no host is sick and nothing is lost. --control is the same without TLS.
"""

import asyncio
import contextlib
import multiprocessing
import socket
import time

from rig import BIN, CONTROL, SMALL, Cluster, RigError, finish, main, say, wait

BUNDLES, RATE, SECONDS = 40, 5000, 180
PUSH = f"""import os, huggingface_hub as hub
hub.create_repo("m")
for i in range({BUNDLES}):
    hub.upload_file(path_or_fileobj=os.urandom(200_000), path_in_repo=f"{{i}}.dat", repo_id="admin/m")"""
processes = multiprocessing.get_context("fork")
slow = processes.Value("b", False, lock=False)


def proxy(url):
    """Connections share the host's uplink fairly, in slices of 250 bytes. Short replies go first, as under fq_codel.
    Each proxy is a process, since together they need more files than one may be allowed to open."""
    free = 0.0

    async def relay(source, target, unbroken, is_reply):
        nonlocal free
        with contextlib.suppress(OSError):
            while data := await source.read(250 if is_reply and slow.value else 4096):
                unbroken[0] = unbroken[0] + len(data) if is_reply else 0
                if is_reply and slow.value:
                    free = max(free, time.monotonic()) + len(data) / RATE
                    if unbroken[0] > 3000:
                        await asyncio.sleep(free - time.monotonic())
                target.write(data)
                await target.drain()

    async def serve(from_caller, to_caller):
        with contextlib.suppress(OSError):
            from_host, to_host = await asyncio.open_connection("127.0.0.1", int(url.rsplit(":", 1)[1]))
            unbroken = [0]
            both = [asyncio.create_task(relay(from_caller, to_host, unbroken, False)), asyncio.create_task(relay(from_host, to_caller, unbroken, True))]
            await asyncio.wait(both, return_when=asyncio.FIRST_COMPLETED)
            for task in both:
                task.cancel()
            to_host.close()
        to_caller.close()

    async def run():
        await (await asyncio.start_server(serve, sock=listener)).serve_forever()

    listener = socket.create_server(("127.0.0.1", 0))
    processes.Process(target=lambda: asyncio.run(run()), daemon=True).start()
    return f"{url.rsplit(':', 1)[0]}:{listener.getsockname()[1]}"


def test(c):
    urls = {n["name"]: n["url"] for n in c.status()["nodes"]}
    c.granary("host", "add", *(f"{name}={proxy(urls[name])}" for name in c.names("host")[5:]))
    push = c.python(PUSH, check=False)
    if push.returncode not in (0, 124):
        raise RigError(push.out)
    if push.returncode or not wait(lambda: not c.status()["bundles"]["staged"], 40):
        return True, "the race was missed: the bundles were not placed in time"
    c.granary("fsck", "--deep")
    slow.value = True
    time.sleep(1)
    fsck = c.spawn([BIN, "fsck", "--deep"])
    last, began = None, time.time()
    while time.time() - began < SECONDS:
        ended = fsck.poll() is not None
        hosts = [n["state"] for n in c.status()["nodes"] if n["role"] == "host"]
        now = c.granary("status", check=False).stdout.partition("\n")[0], {k: hosts.count(k) for k in set(hosts)}
        if now != last:
            say(now)
        last = now
        if ended or "LOST" in now[0]:
            break
        time.sleep(3)
    say("fsck:", fsck.poll(), finish(fsck)[1][:800] if fsck.poll() is not None else "still running")
    return "sick" not in hosts and "LOST" not in now[0], str(now)


main(test, Cluster(*SMALL, "--controls=3", "--host-lost-after=1h", *([] if CONTROL else ["--tls"])))
