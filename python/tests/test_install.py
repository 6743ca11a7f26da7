import os
import subprocess
import sys
from pathlib import Path

USE = """
import granary, torch, sys
assert granary.__file__.startswith(sys.argv[2])
with granary.Publisher(sys.argv[1]) as publisher:
    print(publisher.publish({"a": torch.ones(3)}).result())
"""


def test_a_wheel_from_a_git_url_works_outside_the_checkout(cluster, repo, tmp_path):
    """It has what is committed. The wheel is installed where there is no Go."""
    pip, installed = [sys.executable, "-m", "pip", "--quiet", "--disable-pip-version-check"], tmp_path / "installed"
    subprocess.run([*pip, "wheel", "--no-deps", f"git+{Path(__file__).parents[2].as_uri()}#subdirectory=python"], cwd=tmp_path, check=True)
    (wheel,) = tmp_path.glob("granary-*-py3-none-manylinux*.whl")
    elsewhere = os.environ | {"PATH": "", "PYTHONPATH": str(installed)}

    def run(*command):
        return subprocess.run(command, cwd=tmp_path, env=elsewhere, stdout=subprocess.PIPE, text=True, check=True).stdout.strip()

    run(*pip, "install", "--no-deps", "--no-index", "--target", installed, wheel)
    assert run(sys.executable, "-c", USE, repo, installed) == cluster.api(f"/models/{repo}")["sha"]
    assert run(installed / "bin/granary", "--version") == wheel.name.split("-")[1]
    assert (installed / "granary/py.typed").exists()
