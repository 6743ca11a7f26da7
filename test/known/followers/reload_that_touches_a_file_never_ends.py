"""The command of --exec touches config.json, and then takes 6 s to load. The follower kills it and starts it again every 2 s,
for ever, and the hub shows the server at work. --exec-timeout never strikes.

--control touches another file."""

from rig import CONTROL, LEAST, Cluster, main
from rig.followers import follow
from rig.trainers import model


def test(c):
    repo, log = "admin/chat", c.path("reloads")
    first = c.granary("push", repo, model(c, "step-1")).stdout.strip()
    c.granary("release", repo, "prod", "main")
    touched = c.path("other") if CONTROL else "$GRANARY_PATH/config.json"
    reload = f'[ $GRANARY_COMMIT = {first} ] && exit; echo begun >> {log}; touch "{touched}"; sleep 6; echo ended >> {log}'
    follow(c, repo, "--exec", reload, "--exec-timeout=15s")
    c.granary("push", repo, model(c, "step-2"))
    r = c.granary("release", repo, "prod", "main", "--wait", "--timeout=30s", check=False)
    begun, ended = (open(log).read().count(word) for word in ("begun", "ended"))
    right = begun <= 2 and (r.returncode == 0 or "1 failed" in r.out)
    return right, f"one release began {begun} reloads, of which {ended} ended. --wait exited {r.returncode}: {r.out[-200:]}"


main(test, Cluster(*LEAST))
