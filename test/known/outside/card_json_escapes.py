"""A card whose YAML has the escapes that JSON writers make (an escaped slash, a surrogate pair) is read by the stock client, so the hub should take it. --control writes the same characters plainly."""

import json
import sys

from rig import VENVS, Hub, verdict

values = {"slash": '"a/b"', "pair": '"\U0001f917"'} if "--control" in sys.argv else {"slash": r'"a\/b"', "pair": json.dumps("\U0001f917")}
with Hub("--hosts", "30") as h:
    got = {}
    for name, value in values.items():
        d = h.folder({"README.md": f"---\nlicense: mit\nwidget:\n- text: {value}\n---\n# Title\n".encode(), "config.json": b"{}"})
        h.run(
            f"{VENVS}/current/bin/python",
            "-c",
            f"from huggingface_hub import ModelCard; assert ModelCard.load('{d}/README.md').data.license == 'mit'",
        )
        r = h.hf("upload", f"admin/{name}", d, ".", must=False)
        got[value] = (
            next((l[l.index("invalid metadata") :][:90].split("\x1b")[0] for l in r.stderr.splitlines() if "invalid metadata" in l), r.stderr[-200:])
            if r.returncode
            else "taken"
        )
print("expected: hf upload takes both cards, which ModelCard.load reads")
verdict(set(got.values()) == {"taken"}, "; ".join(f"{value}: {said}" for value, said in got.items()))
