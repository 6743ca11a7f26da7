"""A card's model-index has a source with a name and no URL. The repository must still download, and others must still list models.
--control gives the source a URL."""

import base64
import json
import sys

from rig import VENVS, Hub, verdict

url = ", url: u" if "--control" in sys.argv else ""
result = f"task: {{type: t}}, dataset: {{type: d, name: D}}, metrics: [{{type: a, value: 1}}], source: {{name: n{url}}}"
card = f"---\nmodel-index: [{{name: m, results: [{{{result}}}]}}]\n---\n"
with Hub("--hosts", "30") as h:
    h.http("/api/repos/create", {"name": "m"})
    file = {"path": "README.md", "encoding": "base64", "content": base64.b64encode(card.encode()).decode()}
    body = json.dumps({"key": "header", "value": {"summary": "Card"}}) + "\n" + json.dumps({"key": "file", "value": file})
    if h.http("/api/models/admin/m/commit/main", body.encode(), headers={"Content-Type": "application/x-ndjson"})[0] != 200:
        raise RuntimeError("the commit was refused")
    calls = ["snapshot_download('admin/m')", "list(list_models(cardData=True))"]
    failed = [c for c in calls if h.run(f"{VENVS}/current/bin/python", "-c", "from huggingface_hub import *\n" + c, must=False).returncode]
verdict(not failed, f"these fail: {failed}")
