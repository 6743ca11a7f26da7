"""One gateway that cannot reach the hosts stalls cold downloads through every other gateway.

gateway-2 loses its route to the hosts, and still reaches the rest of the cluster. Clients then download a cold
100 MB file from gateway-0, which reaches every node. They should succeed about as soon as if gateway-2 were dead; 45 s is allowed.
--control kills gateway-2 in place of cutting it off."""

import os
import random
import subprocess
import time

import rig

ALLOWED, GIVE_UP = 45, 150


def run(control):
    with rig.Cluster("--gateways", "3", "--staging-size", "512MiB", "--cache-size", "256MiB") as c:
        data = random.Random(1).randbytes(100_000_000)
        c.must(rig.request("POST", c.endpoint + "/api/repos/create", c.token, {"name": "admin/m"}))
        c.must(rig.lfs_put(c.endpoint, c.token, "admin/m", data))
        c.must(
            rig.request(
                "POST",
                c.endpoint + "/api/models/admin/m/commit/main",
                c.token,
                rig.commit_body("x", large={"model.bin": (rig.sha256(data), len(data))}),
            )
        )
        for _ in range(120):
            if c.status()["bundles"]["staged"] == 0:
                break
            time.sleep(0.5)
        else:
            raise rig.RigError("the file was not placed")
        time.sleep(2)
        c.sim("drop-caches")
        if control:
            c.kill("gateway-2")
        else:
            c.sim("partition", "gateway-2", "--from", "host")
        time.sleep(5)

        hf = lambda venv: [os.path.join(os.path.dirname(rig.python(venv)), "hf"), "download", "admin/m", "model.bin", "--local-dir"]
        clients = {
            "hf 2.9": (hf("current"), {}),
            "hf 0.36 without Xet": (hf("0.36"), {"HF_HUB_DISABLE_XET": "1"}),
            "granary pull": ([rig.BIN, "pull", "admin/m", "--no-peers", "--local-dir"], {}),
        }
        running, results, start = {}, {}, time.time()
        for n, (name, (cmd, more)) in enumerate(clients.items()):
            env = rig.clean_env(HF_ENDPOINT=c.gateways[0], HF_TOKEN=c.token, HF_HOME=f"{c.tmp}/home{n}", **more)
            running[name] = n, subprocess.Popen(cmd + [f"{c.tmp}/got{n}"], env=env, stdout=subprocess.DEVNULL, stderr=open(f"{c.tmp}/err{n}", "w"))
        try:
            while len(results) < len(running) and time.time() - start < GIVE_UP:
                for name, (n, p) in running.items():
                    if name not in results and p.poll() is not None:
                        ok = p.returncode == 0 and open(f"{c.tmp}/got{n}/model.bin", "rb").read() == data
                        results[name] = ok, time.time() - start, "" if ok else open(f"{c.tmp}/err{n}").read().strip()[-160:]
                time.sleep(0.2)
        finally:
            for _, p in running.values():
                p.kill()
        if not control:
            print(
                "gateway-2 answers /readyz with", rig.request("GET", c.gateways[2] + "/readyz").status, "and status warns of", c.status()["warnings"]
            )
    text, good = [], True
    for name in running:
        ok, took, err = results.get(name, (None, GIVE_UP, ""))
        print(name, ok, round(took), err)
        text.append(f"{name} {'took' if ok else 'had not ended after' if ok is None else 'failed after'} {took:.0f} s")
        good = good and bool(ok) and took < ALLOWED
    return good, "through a healthy gateway, " + ", ".join(text)


rig.main(run)
