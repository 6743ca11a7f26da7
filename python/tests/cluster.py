"""A real cluster on this machine, run by the program that the package carries."""

import contextlib
import json
import os
import subprocess
import tempfile
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from unittest import mock

from granary._process import PROGRAM


@dataclass
class Cluster:
    endpoint: str
    token: str
    dir: Path

    def run(self, *args: object) -> str:
        """Runs a command of granary's, and returns what it prints."""
        return subprocess.run([PROGRAM, *map(str, args)], stdout=subprocess.PIPE, text=True, check=True).stdout.strip()

    def get(self, path: str) -> bytes:
        request = urllib.request.Request(self.endpoint + path, headers={"Authorization": f"Bearer {self.token}"})
        with urllib.request.urlopen(request) as answer:
            return answer.read()

    def api(self, path: str) -> Any:
        return json.loads(self.get("/api" + path))


@contextlib.contextmanager
def running() -> Iterator[Cluster]:
    """Meanwhile this process's environment names the cluster and a new HF_HOME, and has none of the HF_ variables that it had."""
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch, "cluster")
        nodes = ["--controls=3", "--stagers=3", "--gateways=1", "--hosts=30"]
        with subprocess.Popen([PROGRAM, "up", "--dir", folder, "--port=0", *nodes], stdout=subprocess.PIPE, text=True) as up:
            try:
                assert up.stdout
                exports = (line.strip().partition("=")[2] for line in up.stdout if line.startswith("export "))
                cluster = Cluster(next(exports), next(exports), folder)
                environment = {name: value for name, value in os.environ.items() if not name.startswith("HF_")}
                environment.update(HF_ENDPOINT=cluster.endpoint, HF_TOKEN=cluster.token, HF_HOME=f"{scratch}/home")
                environment.update(HF_HUB_DISABLE_TELEMETRY="1", HF_HUB_DISABLE_UPDATE_CHECK="1", GLOO_SOCKET_IFNAME="lo")
                with mock.patch.dict(os.environ, environment, clear=True):
                    yield cluster
            finally:
                up.terminate()
