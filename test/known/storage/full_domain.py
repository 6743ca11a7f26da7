"""When one failure domain's disks are full, no bundle is placed any more, though 36 other hosts have room.

48 hosts are in four domains. The 12 of one domain have no room. With too few domains "the limit rises until 36 hosts
could take a shard of each bundle". A full host gets nothing new, and uploads wait only "if too few have room".
Files are pushed until they are more than staging can hold.

--control kills that domain's hosts in place of filling their disks.
"""

import time

import rig

rig.own_mounts()


def test(c):
    c.start("--hosts", "48", "--domains", "4", "--gateways", "1", "--staging-size", "128MiB", "--host-lost-after", "5s")
    hosts = [n for n in c.status()["nodes"] if n["role"] == "host"]
    full = [n["name"] for n in hosts if n["domain"] == hosts[0]["domain"]]
    c.give_disks(*full, kind="ext4", size=8 << 20)
    if rig.CONTROL:
        c.kill(*full)
    else:
        for name in full:
            rig.fill(c.folder(name))
    time.sleep(10)
    for i in range(10):
        path, _ = c.file("model.bin", 30 << 20)
        r = c.hf("upload", "admin/m", path, f"{i}.bin", timeout=60, check=False)
        if r.returncode:
            break
    rig.wait(lambda: c.status()["bundles"]["staged"] == 0, 20)
    s, text = c.status(), c.granary("status").stdout
    rig.log(text)
    roomy = sum(n["role"] == "host" and n["state"] == "up" and n["capacity_bytes"] - n["used_bytes"] > 1 << 30 for n in s["nodes"])
    if r.returncode == 0 and s["bundles"]["staged"] == 0:
        return True, "all ten pushes ended, and their bundles are placed"
    return False, (
        f"{roomy} hosts have room, yet {s['bundles']['placed']} of {s['bundles']['total']} bundles are placed; push {i + 1}: {r.stderr.strip()[-80:] if r.returncode else 'ended'}; "
        f"status says '{text.splitlines()[0]}' with warnings {s['warnings']}"
    )


rig.main(test)
