"""Followers and releases."""

import json
import os

from rig import RigError, until


class Follower:
    """A running `granary pull --follow`."""

    def __init__(self, c, repo, *flags, waits=True, **env):
        self.child = c.spawn([c.binary, "pull", repo, "--follow", "--json", *flags], **env)
        if waits:
            until("the follower's first pull", lambda: self.lines() or self.child.poll() is not None)
            if not self.lines():
                raise RigError("the follower failed: " + self.said())

    def said(self):
        return open(self.child.log, errors="replace").read()

    def lines(self):
        return [json.loads(line) for line in self.said().splitlines(True) if line.startswith("{") and line.endswith("\n")]

    def commit(self):
        return self.lines()[-1]["commit"] if self.lines() else None


def follow_alone(c, repo, *flags, **env):
    """Starts a follower without peers, and returns a function that gives the lines that it has printed."""
    return Follower(c, repo, "--no-peers", *flags, **env).lines


def release(c, repo, *args, check=False):
    return c.granary("release", repo, *args, check=check, timeout=170)


def looks(c, repo, tag, **how):
    return json.loads(c.granary("release", repo, tag, "--json", **how).stdout)


def follow(c, repo, *flags, before=()):
    """Starts a follower of prod, and waits until the hub counts it as finished."""
    child = c.spawn([*before, c.binary, "pull", repo, "--revision=prod", "--follow", *flags], home="server")
    until("the follower", lambda: "1 of 1 finished" in c.granary("release", repo, "prod").out, 90)
    return child


def snapshot(c, repo):
    """Returns the folder that prod names in that follower's cache."""
    top = c.path("server", "hub", "models--" + repo.replace("/", "--"))
    return os.path.join(top, "snapshots", open(top + "/refs/prod").read())


def pulled(c, repo, *flags, **how):
    return json.loads(c.granary("pull", repo, "--json", *flags, **how).stdout)["path"]
