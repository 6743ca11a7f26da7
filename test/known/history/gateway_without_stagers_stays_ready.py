"""A gateway that reaches no stager stays ready, so the shipped HAProxy keeps sending it pushes, which hang.

gateway-1 is cut from the stagers only, and gateway-0 reaches everything. After 15 s, eight `hf upload`s of a few MB go
through deploy/haproxy.cfg. All should succeed within 70 s, as they do if gateway-1 is dead or cut from every node.
--control cuts gateway-1 from every node."""

import os
import random
import subprocess
import time

import rig

ALLOWED = 70


def run(control):
    with rig.Cluster("--hosts", "30", "--staging-size", "512MiB", "--cache-size", "128MiB") as c:
        proxy = c.start_haproxy()
        c.sim("partition", "gateway-1", *([] if control else ["--from", "stager"]))
        time.sleep(15)
        pushes, start = [], time.time()
        try:
            for n in range(8):
                os.mkdir(f"{c.tmp}/up{n}")
                open(f"{c.tmp}/up{n}/model.bin", "wb").write(random.Random(n).randbytes(3_000_000))
                open(f"{c.tmp}/up{n}/index.json", "w").write(str([n] * 5000))
                env = rig.clean_env(HF_ENDPOINT=proxy, HF_TOKEN=c.token, HF_HOME=f"{c.tmp}/home{n}")
                pushes.append(
                    subprocess.Popen(
                        [os.path.join(os.path.dirname(rig.python("current")), "hf"), "upload", f"admin/m{n}", f"{c.tmp}/up{n}", "."],
                        env=env,
                        stdout=subprocess.DEVNULL,
                        stderr=subprocess.DEVNULL,
                    )
                )
            while time.time() - start < ALLOWED and any(p.poll() is None for p in pushes):
                time.sleep(0.2)
            took, codes = time.time() - start, [p.poll() for p in pushes]
            print(
                "gateway-1 answers /readyz with", rig.request("GET", c.gateways[1] + "/readyz").status, "and status warns of", c.status()["warnings"]
            )
        finally:
            for p in pushes:
                p.kill()
    if codes.count(0) < len(codes):
        return (
            False,
            f"of 8 pushes through HAProxy, {codes.count(None)} still hung after {took:.0f} s and {8 - codes.count(None) - codes.count(0)} failed, though one gateway was well",
        )
    return True, f"all 8 pushes succeeded within {took:.0f} s"


rig.main(run)
