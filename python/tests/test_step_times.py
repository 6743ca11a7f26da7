"""`granary steps` times a step from the Publisher's memory to the Follower's model."""

import json
import time
from datetime import datetime

from following import blank, eventually, stepped, update_to, weights

import granary

CLOCKS = 0.25  # how far the hub's clock and a report's journey may put a time off


def test_a_steps_times_agree_with_the_clients_clock(cluster, repo):
    version = weights()
    model = blank(version)

    def last():
        return json.loads(cluster.run("steps", repo, "--json"))["steps"][0]

    with granary.Publisher(repo) as publisher:
        commit = publisher.publish(version, step=1).result()
        with granary.Follower(repo) as follower:
            update_to(follower, commit).apply(model)
            version = stepped(version)
            began = time.time()
            commit = publisher.publish(version, step=2).result()
            committed = time.time()
            update = update_to(follower, commit)
            time.sleep(1)  # The step has not reached the model yet.
            applying = time.time()
            update.apply(model)
            eventually(lambda: last()["reached"] == 1)
            step, seen = last(), time.time()

    started = datetime.fromisoformat(step["started"]).timestamp()
    assert (step["commit"], step["from"], step["followers"]) == (commit, "push", 1)
    assert began - CLOCKS <= started <= started + step["seconds"]["stored"] <= started + step["seconds"]["committed"] <= committed + CLOCKS
    assert applying - CLOCKS <= started + step["seconds"]["all"] <= seen + CLOCKS
