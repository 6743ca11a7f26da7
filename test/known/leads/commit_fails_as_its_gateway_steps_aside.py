"""A gateway loses the stagers while another has them. A commit that it has taken gets a 503, unless it is the Python client's.

Right: the commit is made, or sent on with a redirect. --control names the Python client as its program.
"""

import base64
import json
import os

from rig import CONTROL, Deployment, main, may_miss
from rig.proxies import LOSE


@may_miss
def test(c):
    cut = []
    c.faults["stager"] = lambda name, request, *_: LOSE if cut and b"gateway-0" in request else None
    c.setup()
    c.python("api.create_repo('admin/m')")
    file = {"path": "a.txt", "encoding": "base64", "content": base64.b64encode(os.urandom(50_000).hex().encode()).decode()}
    body = "\n".join(map(json.dumps, [{"key": "header", "value": {"summary": "add"}}, {"key": "file", "value": file}])).encode()
    headers = {"Content-Type": "application/x-ndjson", "User-Agent": "hf_hub/1.0.0" if CONTROL else "node"}
    cut.append(True)
    status, answer = c.http("/api/models/admin/m/commit/main", body, timeout=60, headers=headers)
    return status != 503, f"the commit got {status} {answer[:200].decode(errors='replace')}"


main(test, Deployment(hosts=1, gateways=2))
