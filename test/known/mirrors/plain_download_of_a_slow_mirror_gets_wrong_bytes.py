"""A script fetches a model's files by URL with a requests.Session, and calls raise_for_status. The model's first import takes 6 s.
The hub's interim answer 102 is final for Python's http.client, so the first file arrives empty, and the next has the bytes of the first.
With --control the model is here already."""

import json
import time

from rig import CONTROL, SMALL, Cluster, main
from rig.upstream import Upstream

up = Upstream()
FILES = {"config.json": b"the config", "vocab.txt": b"the vocabulary"}
FETCH = """
    import requests
    session, got = requests.Session(), {}
    session.headers["Authorization"] = "Bearer " + os.environ["HF_TOKEN"]
    for name in sys.argv[1:]:
        try:
            r = session.get(hf_hub_url("org/model", name))
            r.raise_for_status()
            got[name] = r.status_code, r.text
        except requests.RequestException:
            pass  # a refusal is right
    print(json.dumps(got))"""


def test(c):
    up.put("org/model", FILES)
    up.fault = lambda h: "/resolve/" in h.path and time.sleep(5)
    if CONTROL:
        c.hf("download", "org/model")
    got = json.loads(c.python(FETCH, *FILES, release="0.36").stdout)
    return all(text.encode() == FILES[name] for name, (_, text) in got.items()), f"with no error, the script got {got}"


main(test, Cluster(*SMALL, "--gateway-memory=2GiB", "--upstream", up.url))
