"""A card that passes the hub's check makes every 0.36 download of its repository fail.

An evaluation result has `source:` with no value. The upload must be refused, or the download must work.
With --control that line is left out.
"""

import os

from rig import CONTROL, Cluster, RigError, main

CARD = """---
model-index:
- name: m
  results:
  - task: {type: text-generation}
    dataset: {type: gsm8k, name: GSM8K}
    metrics:
    - {type: accuracy, value: 0.5}
%s---
"""


def test():
    with Cluster() as c:
        card = os.path.join(c.tmp, "README.md")
        open(card, "w").write(CARD % ("" if CONTROL else "    source:\n"))
        upload = c.hf("upload", "admin/m", card)
        if upload.returncode:
            if "metadata" not in upload.stderr:
                raise RigError(upload.stderr[-300:])
            return True, "the card was refused"
        download = c.hf("download", "admin/m", release="0.36")
        if download.returncode:
            return False, "the card was accepted, and hf download 0.36 fails: " + download.stderr.strip().splitlines()[-1]
        return True, "the card was accepted, and the download works"


main(test)
