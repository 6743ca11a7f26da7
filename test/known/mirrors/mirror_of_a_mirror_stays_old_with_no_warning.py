"""Once --mirror-refresh has passed, a mirror must give the new commit, or the old one with a warning.

A site's upstream is a central Granary, which mirrors the model from a third hub. That gets a new commit. The central hub does not
check for a caller with no token, and says so in a warning, which the site drops. With --control the site mirrors the third hub itself."""

import time

from rig import CONTROL, SMALL, Cluster, main, until, wait

MIRROR = (*SMALL, "--gateway-memory=2GiB", "--mirror-refresh=1s", "--upstream")
READ = """
r = get_session().get(hf_hub_url("lab/m", "config.json"), headers={"Authorization": "Bearer " + get_token()})
r.raise_for_status()
print(r.text, "with a warning" if "X-Hf-Warning" in r.headers else "with no warning")
"""


def public(hub, repo):
    hub.granary("org", "add", "lab")
    hub.granary("org", "add-member", "lab", "admin", "--role", "admin")
    hub.api().create_repo(repo)
    hub.api().update_repo_settings(repo, private=False)


def test(origin):
    public(origin, "lab/m")
    origin.commit("lab/m", {"config.json": b"old"})
    with Cluster(*MIRROR, origin.endpoint, "--anonymous-read") as central, Cluster(*MIRROR, (origin if CONTROL else central).endpoint) as site:
        until("the imports", lambda: central.get("lab/m", "config.json") == site.get("lab/m", "config.json") == (200, b"old"))
        time.sleep(2)  # for any check that is under way
        origin.commit("lab/m", {"config.json": b"new"})
        time.sleep(3)
        answers = []

        def settled():
            answers.append(site.python(READ).stdout.strip())
            return answers[-1].startswith("new") or answers.count("old with no warning") == 5

        wait(settled, 40, 1.5)
    silent = answers.count("old with no warning")
    return silent < 3, f"{silent} of {len(answers)} reads, each after --mirror-refresh had passed, got the old commit with no warning"


main(test, Cluster(*SMALL, "--anonymous-read"))
