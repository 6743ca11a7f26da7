"""The JavaScript client cannot upload a file of over 64 MiB that compresses at all, such as bf16 weights or text.

It fills a bundle with 64 MiB of compressed chunks, and the hub allows only 64 MiB before compression. With --control the bytes are random."""

import json
import os

from rig import CONTROL, LEAST, Cluster, RigError, main, weights
from rig.clients import node

SIZE = 72 << 20
UPLOAD = """
try {
  await hub.uploadFile({ ...repo, file: { path: process.argv[2], content: await fs.openAsBlob(process.argv[1]) } });
  console.log("done");
} catch (e) {
  console.log("refused", e.statusCode, e.data?.error ?? e.message);
}"""


def rows():
    text = os.urandom(SIZE // 8).hex()
    return "".join(
        json.dumps({"prompt": "Say which of these two answers is the better one", "id": text[i : i + 16]}) + "\n" for i in range(0, len(text), 16)
    ).encode()[:SIZE]


def test(c):
    c.api().create_repo("admin/m")
    refused = {}
    for name, make in {"model.safetensors": lambda: weights.safetensors(weights.first(SIZE)), "rows.jsonl": rows}.items():
        data = os.urandom(SIZE) if CONTROL else make()
        said = node(c, UPLOAD, os.path.join(c.folder("up", {name: data}), name), name).strip()
        if said.startswith("refused 4"):
            refused[name] = said
        elif said != "done":
            raise RigError("the upload failed in another way: " + said)
        elif c.get("admin/m", name) != (200, data):
            return False, name + " came back different"
    return not refused, f"refused uploads: {refused}"


main(test, Cluster(*LEAST))
