"""The tests share one cluster. huggingface_hub reads its settings when it is imported, so import it and transformers only inside a test."""

import os
import signal
import subprocess
import uuid
from pathlib import Path

import pytest
from cluster import running

from granary._process import PROGRAM

PACKAGE = Path(__file__).parent.parent


@pytest.fixture(scope="session")
def program():
    """Builds the program into the package, and lets the processes that tests start import that."""
    subprocess.run(["go", "build", "-trimpath", "-o", PROGRAM, "./cmd/granary"], cwd=PACKAGE.parent, env=os.environ | {"CGO_ENABLED": "0"}, check=True)
    os.environ["PYTHONPATH"] = os.pathsep.join([str(PACKAGE / "src"), *filter(None, [os.environ.get("PYTHONPATH")])])
    return PROGRAM


@pytest.fixture(scope="session")
def cluster(program):
    with running() as started:
        yield started


@pytest.fixture(autouse=True)
def deadline():
    """A test that hangs fails, and its processes are still ended."""
    signal.signal(signal.SIGALRM, lambda *_: pytest.fail("it has taken ten minutes"))
    signal.alarm(600)
    yield
    signal.alarm(0)


@pytest.fixture
def repo(cluster):
    """The name of a repository that does not exist yet."""
    return f"admin/run-{uuid.uuid4().hex[:8]}"
