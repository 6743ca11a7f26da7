"""What an operator can see of a node: its folder, its memory, its processor time and its metrics."""

import json
import os
import re
import threading
import urllib.request

from rig import say, until


def node_dir(c, name):
    return next(n["dir"] for n in c.nodes() if n["name"] == name)


def kill(c, *names):
    """Kills nodes of a Cluster, and waits until they have gone."""
    pids = [c.pid(name) for name in names]
    c.kill(*names)
    until("the nodes to end", lambda: not any(os.path.exists(f"/proc/{pid}") for pid in pids))


def states(c):
    return {n["name"]: n["state"] for n in c.status()["nodes"]}


def memory(pid, field="VmHWM"):
    """Returns the process's peak memory in MiB, or with VmRSS what it has now."""
    try:
        found = re.search(field + r":\s+(\d+)", open(f"/proc/{pid}/status").read())
    except OSError:
        return 0
    return int(found[1]) >> 10 if found else 0


def cpu_seconds(pid):
    fields = open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def config(c, name):
    return json.load(open(os.path.join(c.dir, "config", name + ".json")))


def metric(c, names, series):
    """Adds up the lines that start with series, over some nodes of a Cluster."""
    total = 0
    for name in names:
        text = urllib.request.urlopen(f"http://{config(c, name)['ops-listen']}/metrics", timeout=30).read().decode()
        total += sum(float(line.rsplit(" ", 1)[1]) for line in text.splitlines() if line.startswith(series))
    return total


class Kernel:
    """Kills those of a Deployment's nodes that pass so many MiB, as the kernel would under a memory limit."""

    def __init__(self, c, role, limit):
        self.c, self.role, self.limit, self.peak, self.killed, self.over = c, role, limit, 0, [], threading.Event()
        self.thread = threading.Thread(target=self.watch, daemon=True)

    def watch(self):
        while not self.over.wait(0.02):
            for name in self.c.names(self.role):
                if name in self.c.procs:
                    self.peak = max(self.peak, used := memory(self.c.procs[name].pid, "VmRSS"))
                    if used > self.limit:
                        say(f"{name} has {used} MiB, and is killed")
                        self.c.kill(name)
                        self.killed.append(name)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.over.set()
        self.thread.join()
