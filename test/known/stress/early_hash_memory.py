"""Exits 1 while a preupload can take a gateway far beyond its --memory.

A user commits one 64 MiB file that consists of one-byte chunks (a single bundle of 74 kB, named 8,192 times). The hub
accepts it. The next preupload for that path starts an early hash, which is charged for the old file's BYTES, and
allocates about 20 bytes for each CHUNK. Exit 0: within bounds. Exit 2: the script could not do its work.

It needs about 3 GB of memory. --control leaves the preupload out.
"""

import base64
import hashlib
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request

BINARY = os.path.abspath("bin/granary")
MEMORY_MIB, CHUNKS, TERMS = 768, 8192, 8192

IV = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]


def compress(cv, block, counter, flags):
    m, v = list(struct.unpack("<16I", block.ljust(64, b"\0"))), cv + IV[:4] + [counter, 0, len(block), flags]
    for _ in range(7):
        for i, (a, b, c, d) in enumerate(
            [(0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15), (0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)]
        ):
            for word, r1, r2 in ((m[2 * i], 16, 12), (m[2 * i + 1], 8, 7)):
                v[a] = (v[a] + v[b] + word) & 0xFFFFFFFF
                x = v[d] ^ v[a]
                v[d] = (x >> r1 | x << 32 - r1) & 0xFFFFFFFF
                v[c] = (v[c] + v[d]) & 0xFFFFFFFF
                x = v[b] ^ v[c]
                v[b] = (x >> r2 | x << 32 - r2) & 0xFFFFFFFF
        m = [m[i] for i in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
    return [v[i] ^ v[i + 8] for i in range(8)]


def blake3(key, data):
    k = list(struct.unpack("<8I", key))

    def node(data, counter, root):
        if len(data) <= 1024:
            cv, blocks = k, [data[i : i + 64] for i in range(0, len(data), 64)]
            for i, b in enumerate(blocks):
                cv = compress(cv, b, counter, 16 | (i == 0) | (2 | root if i == len(blocks) - 1 else 0))
            return cv
        left = 1 << ((len(data) - 1) // 1024).bit_length() - 1
        both = node(data[: left * 1024], counter, 0) + node(data[left * 1024 :], counter + left, 0)
        return compress(k, struct.pack("<16I", *both), 0, 16 | 4 | root)

    return struct.pack("<8I", *node(data, 0, 8))


CHUNK_KEY = bytes(
    [
        102,
        151,
        245,
        119,
        91,
        149,
        80,
        222,
        49,
        53,
        203,
        172,
        165,
        151,
        24,
        28,
        157,
        228,
        33,
        16,
        155,
        235,
        43,
        88,
        180,
        208,
        176,
        75,
        147,
        173,
        242,
        41,
    ]
)
TERM_KEY = bytes(
    [
        127,
        24,
        87,
        214,
        206,
        86,
        237,
        102,
        18,
        127,
        249,
        19,
        231,
        165,
        195,
        243,
        164,
        205,
        38,
        213,
        181,
        219,
        73,
        230,
        65,
        36,
        152,
        127,
        40,
        251,
        148,
        195,
    ]
)
swap = lambda h: b"".join(h[i : i + 8][::-1] for i in range(0, 32, 8))
rec = lambda h, *f: h + struct.pack("<4I", *(f + (0,) * 4)[:4])

opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call(method, url, token, body=None, kind="application/json"):
    body = json.dumps(body).encode() if isinstance(body, dict) else body
    try:
        with opener.open(
            urllib.request.Request(url, body, {"Authorization": "Bearer " + token, "Content-Type": kind}, method=method), timeout=900
        ) as r:
            return r.status, r.read().decode()
    except urllib.error.HTTPError as e:
        return e.code, e.read().decode()


def ok(answer):
    if answer[0] != 200:
        raise RuntimeError(answer)
    return json.loads(answer[1])


def peak(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{pid}/status").read())[1]) >> 10


def main(folder, info):
    hub, token = info["endpoint"], info["token"]
    gateway = next(n["pid"] for n in info["nodes"] if n["role"] == "gateway")
    repo = info["user"] + "/tiny"
    ok(call("POST", hub + "/api/repos/create", token, {"name": "tiny"}))
    grant = ok(call("GET", f"{hub}/api/models/{repo}/xet-write-token/main", token))
    cas, xet = grant["casUrl"], grant["accessToken"]
    # The hub's refusals name the right bundle hash and file hash, which saves computing the trees here.
    body = (struct.pack("<II", 1 << 8, 1 << 8) + b"x") * CHUNKS
    bundle = re.search(r"hash to (\w{64})", call("POST", f"{cas}/v1/xorbs/default/{'1' * 64}", xet, body)[1])[1]
    ok(call("POST", f"{cas}/v1/xorbs/default/{bundle}", xet, body))
    size = CHUNKS * TERMS
    sha, proof = hashlib.sha256(b"x" * size), blake3(TERM_KEY, blake3(CHUNK_KEY, b"x") * CHUNKS)
    manifest = lambda file: (
        rec(b"HFRepoMetaData\0" + bytes.fromhex("556967456a7b815783a5bdd95ccdd14aa9"), 2)
        + rec(swap(bytes.fromhex(file)), 3 << 30, TERMS)
        + rec(swap(bytes.fromhex(bundle)), 0, CHUNKS, 0, CHUNKS) * TERMS
        + rec(proof) * TERMS
        + rec(swap(sha.digest()))
        + rec(b"\xff" * 32) * 2
    )
    answer = call("POST", cas + "/v1/shards", xet, manifest("1" * 64))
    file = re.search(r"have the hash (\w{64})", answer[1])
    answer = call("POST", cas + "/v1/shards", xet, manifest(file[1])) if file else answer
    if answer[0] in (400, 413):
        print("OK: the hub refuses the file:", answer[1])
        return 0
    ok(answer)
    lines = [
        {"key": "header", "value": {"summary": "x"}},
        {"key": "lfsFile", "value": {"path": "w.bin", "algo": "sha256", "oid": sha.hexdigest(), "size": size}},
    ]
    ok(call("POST", f"{hub}/api/models/{repo}/commit/main", token, "\n".join(map(json.dumps, lines)).encode(), "application/x-ndjson"))
    before = peak(gateway)
    if "--control" not in sys.argv:
        ok(
            call(
                "POST",
                f"{hub}/api/models/{repo}/preupload/main",
                token,
                {"files": [{"path": "w.bin", "size": size, "sample": base64.b64encode(b"y" * 512).decode()}]},
            )
        )
    time.sleep(30)
    after = peak(gateway)
    print(
        "FAULT:" if after > MEMORY_MIB else "OK:",
        f"gateway with --memory {MEMORY_MIB} MiB: peak RSS {before} MiB after the commit, {after} MiB after one preupload",
    )
    return 1 if after > MEMORY_MIB else 0


folder = tempfile.mkdtemp(prefix="early-")
up = subprocess.Popen(
    [
        BINARY,
        "up",
        "--dir",
        folder,
        "--port",
        "0",
        "--controls",
        "1",
        "--stagers",
        "3",
        "--gateways",
        "1",
        "--hosts",
        "30",
        "--gateway-memory",
        f"{MEMORY_MIB}MiB",
        "--cache-size",
        "256MiB",
    ],
    stdout=subprocess.PIPE,
    stderr=subprocess.DEVNULL,
    text=True,
)
status = 2
try:
    if up.stdout.readline().startswith("export"):
        status = main(folder, json.load(open(folder + "/cluster.json")))
except Exception as e:
    print("the script failed:", repr(e))
finally:
    up.send_signal(signal.SIGINT)
    up.wait()
    shutil.rmtree(folder)
sys.exit(status)
