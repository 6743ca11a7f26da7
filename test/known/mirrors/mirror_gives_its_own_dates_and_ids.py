"""A mirror gives the dates and commit ids of its import, which no other hub knows, in listings and to a follower.

Each value must be the upstream's, or absent. --control asks the upstream itself."""

import json
import time

from rig import CONTROL, LEAST, main
from rig.followers import follow_alone
from rig.upstream import Mirroring


def test(c):
    repo = "acme/model"
    real = c.publish_upstream(repo, {"config.json": b"{}"})
    time.sleep(3)
    hub = c.upstream if CONTROL else c
    hub.hf("download", repo)
    listing = json.loads(hub.http(f"/api/models/{repo}/tree/main?expand=true")[1])
    told = {
        "lastModified": (json.loads(hub.http("/api/models/" + repo)[1]).get("lastModified"), real["lastModified"]),
        "the file's last commit": (next(f.get("lastCommit") or {} for f in listing if f["path"] == "config.json").get("id"), real["sha"]),
        "the follower's commit": (follow_alone(hub, repo)()[0]["commit"], real["sha"]),
    }
    time.sleep(2)
    told["the commit in the status"] = (next((r.get("commit") for r in hub.status().get("releases") or []), None), real["sha"])
    wrong = [f"{what} is {got:.24}, and upstream {want:.24}" for what, (got, want) in told.items() if got and got != want]
    return not wrong, "; ".join(wrong) or "all are the upstream's"


main(test, Mirroring(*LEAST, "--gateway-memory=1536MiB"))
