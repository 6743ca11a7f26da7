"""Ships some steps, and compares their page with `granary steps`. Run as: steps_page.py SCREENSHOTS GRANARY FOLDER"""

import json
import os
import random
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from chromium import launch
from playwright.sync_api import expect, sync_playwright

shots, granary, work = Path(sys.argv[1]), sys.argv[2], Path(sys.argv[3])
REPO, RANKS, SERVERS, STEPS = "admin/run", 2, 10, 6
STAGES = ["stored", "committed", "half", "ninety", "all"]
rng = random.Random(1)
weights = [bytearray(rng.randbytes(4 << 20)) for _ in range(RANKS)]


def push(step: int) -> None:
    ranks = []
    for rank, data in enumerate(weights):
        for at in rng.sample(range(0, len(data), 2), 20_000):
            data[at] ^= 1
        folder = work / f"step-{step}-{rank}"
        folder.mkdir()
        (folder / f"weights-{rank}.bin").write_bytes(data)
        time.sleep(0.5 if (step, rank) == (3, 1) else 0)
        ranks.append(subprocess.Popen([granary, "push", REPO, folder, f"--part={rank}/{RANKS}", f"--step={step}", f"--message=Step {step}"]))
    assert [rank.wait() for rank in ranks] == [0] * RANKS


def steps_once_lacking(most: int) -> Any:
    while True:
        steps = json.loads(subprocess.check_output([granary, "steps", REPO, "--json"]))["steps"]
        if steps[0]["followers"] - steps[0]["reached"] <= most:
            return steps
        time.sleep(0.1)


with ExitStack() as running, sync_playwright() as playwright:
    push(0)
    servers = []
    for i in range(SERVERS):
        follow = [granary, "pull", REPO, "--follow", "--no-peers", f"--local-dir={work / str(i)}", f"--name=<b>gpu-{i}", f"--exec=sleep 0.0{i}"]
        servers.append(running.enter_context(subprocess.Popen(follow, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)))
        running.callback(servers[i].kill)
    assert all(server.stdout and server.stdout.readline() for server in servers)
    for step in range(1, STEPS):
        push(step)
        steps_once_lacking(0)
    servers[7].send_signal(signal.SIGSTOP)
    push(STEPS)
    steps = steps_once_lacking(1)
    print(subprocess.check_output([granary, "steps", REPO], text=True))

    page = launch(playwright).new_page(viewport={"width": 1200, "height": 640})
    page.goto(f"{os.environ['HF_ENDPOINT']}/{REPO}")
    page.get_by_label("Access token").fill(os.environ["HF_TOKEN"])
    page.get_by_role("button", name="Sign in").last.click()
    complaints: list[str] = []
    page.get_by_role("link", name="History").wait_for()
    page.on("console", lambda message: complaints.append(message.text))
    page.get_by_role("link", name="Steps", exact=True).click()
    rows = page.locator("tbody tr")
    expect(rows).to_have_count(len(steps))
    for row, step in zip(rows.all(), steps, strict=True):
        figures = ["-" if step["seconds"][stage] is None else f"{step['seconds'][stage]:.2f}" for stage in STAGES]
        assert row.locator("td").all_inner_texts()[1:6] == figures
    expect(rows.first).to_contain_text("<b>gpu-7 (lacks it)")
    expect(rows.first).to_contain_text("stager-")

    # Each bar is as tall as its step is long.
    timed = [step for step in reversed(steps) if step["started"]]
    heights = page.locator(".chart g").evaluate_all("bars => bars.map(bar => [...bar.querySelectorAll('rect')].reduce((sum, r) => sum + r.getBBox().height, 0))")
    scales = [height / max(s or 0 for s in step["seconds"].values()) for height, step in zip(heights, timed, strict=True)]
    assert len(timed) == STEPS + 1 and max(scales) < 1.05 * min(scales) and max(heights) > 100, (heights, scales)
    page.screenshot(path=shots / "steps.png", full_page=True)
    page.emulate_media(color_scheme="dark")
    page.set_viewport_size({"width": 390, "height": 700})
    page.screenshot(path=shots / "steps-phone.png", full_page=True)
    assert page.evaluate("document.documentElement.scrollWidth") <= 390
    assert not complaints, complaints
