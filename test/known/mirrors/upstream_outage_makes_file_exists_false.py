"""The upstream answers 429, as the public Hub does for up to 5 minutes after 500 calls with no token. For a model that is not mirrored
yet, huggingface_hub 0.36 is told that its file and its `main` do not exist. An exception would be right. --control has no 429."""

from rig import CONTROL, SMALL, Cluster, main
from rig.upstream import Upstream

up = Upstream()
ASK = """
    for ask, what in (api.file_exists, "config.json"), (api.revision_exists, "main"):
        try:
            print(ask("org/model", what))
        except Exception as e:
            print(type(e).__name__)"""


def test(c):
    up.put("org/model", {"config.json": b"{}"})
    if not CONTROL:
        up.fault = lambda h: h.answer(429, RateLimit='"api";r=0;t=200')
    got = c.python(ASK, release="0.36", timeout=200).stdout.split()
    return "False" not in got, f"file_exists and revision_exists gave {got}"


main(test, Cluster(*SMALL, "--gateway-memory=2GiB", "--upstream", up.url))
