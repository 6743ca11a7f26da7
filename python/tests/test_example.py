"""Runs the example of docs/python.md."""

import contextlib
import re
import signal
import subprocess
import sys
from pathlib import Path

STEPS, KILLED_AFTER = 5, 2

# This comes before the trainer's code, and makes it wait after each step until the test has seen the servers take that.
PACING = """
import granary, os, sys, time
def publish_and_wait(self, tensors, step, files, publish=granary.Publisher.publish):
    while not os.path.exists(f"allow-{step}"):
        if os.path.exists("stop"):
            sys.exit()
        time.sleep(0.01)
    publish(self, tensors, step, files).result()
granary.Publisher.publish = publish_and_wait
"""


def test_two_servers_give_what_two_ranks_have_trained(cluster, tmp_path):
    manual = (Path(__file__).parents[2] / "docs/python.md").read_text()
    code = dict(re.findall(r"```python\n# (\w+\.py)\n(.*?)```", manual, re.DOTALL))
    (tmp_path / "train.py").write_text(PACING + code["train.py"])
    (tmp_path / "serve.py").write_text(code["serve.py"])

    with contextlib.ExitStack() as stack:

        def start(*args):
            process = stack.enter_context(subprocess.Popen([sys.executable, *args], cwd=tmp_path, stdout=subprocess.PIPE, text=True))
            stack.callback(process.terminate)
            return process

        ranks = start("-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1", "--nproc-per-node=2", "--redirects=1:1", "train.py")
        servers, losses = [], []
        for step in range(1, STEPS + 1):
            (tmp_path / f"allow-{step}").touch()
            trained = next(line for line in ranks.stdout if line.startswith("step"))
            assert trained.startswith(f"step {step}: ")
            losses.append(float(trained.split()[-1]))
            servers += [start("serve.py") for _ in range(2 - len(servers))]
            assert [server.stdout.readline() for server in servers] == [trained, trained]
            if step == KILLED_AFTER:
                servers.pop(0).send_signal(signal.SIGKILL)
        (tmp_path / "stop").touch()
        assert ranks.wait() == 0
    assert losses[-1] < losses[0] - 0.5
