"""`retain --last 2` purges every sound adapter for two that are cut to a tenth, if their frozen base is over 100 times as large.

--control has a base that is 50 times as large."""

import os

from rig import CONTROL, SMALL, Cluster, main

SIZE = 200_000


def test(c):
    repo = "admin/run"
    c.folder("job", {"base.gguf": os.urandom(SIZE * (50 if CONTROL else 120))})
    sizes = [SIZE] * 3 + [SIZE // 10] * 2
    commits = [c.granary("push", repo, c.folder("job", {"lora.gguf": os.urandom(size)})).stdout.strip() for size in sizes]
    c.granary("retain", repo, "--last", "2")
    c.granary("gc")
    answers = [c.get(repo, "lora.gguf", commit)[0] for commit in commits]
    return answers[1:3] == [200, 200], f"the three sound adapters answer {answers[:3]}, and the two cut ones {answers[3:]}"


main(test, Cluster(*SMALL))
