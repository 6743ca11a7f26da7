"""A JavaScript reader joins two versions of a bucket's file, if another process with its token asks whether the file exists.

The reader takes one half, the file is replaced, a second process calls fileExists, and the reader takes the other half.
With --control the file is in a repository, where the same reader keeps its version."""

import os

from rig import CONTROL, LEAST, Cluster, RigError, finish, main, until
from rig.clients import node
from rig.hub import VENVS

SIZE = 2 << 20
FILE = f'{{ ...repo, repo: {{ type: "{"model" if CONTROL else "bucket"}", name: "admin/m" }}, path: "latest.bin" }}'
READER = f"""
import * as hub from "@huggingface/hub";
import fs from "node:fs";
const repo = {{ hubUrl: process.env.HF_ENDPOINT, accessToken: process.env.HF_TOKEN }}, out = process.argv[1];
const blob = await hub.downloadFile({FILE});
const save = async (part) => fs.appendFileSync(out, Buffer.from(await part.arrayBuffer()));
await save(blob.slice(0, blob.size / 2));
while (!fs.existsSync(out + ".go")) await new Promise((done) => setTimeout(done, 50));
await save(blob.slice(blob.size / 2));"""


def test(c):
    api, old, new, out = c.api(), os.urandom(SIZE), os.urandom(SIZE), c.path("read")

    def write(data):
        return c.commit("admin/m", {"latest.bin": data}) if CONTROL else api.batch_bucket_files("admin/m", add=[(data, "latest.bin")])

    (api.create_repo if CONTROL else api.create_bucket)("admin/m")
    write(old)
    reader = c.spawn(["env", "-C", VENVS + "/js", "node", "--input-type=module", "-e", READER, out])
    until("the first half", lambda: os.path.exists(out))
    write(new)
    node(c, f"await hub.fileExists({FILE});")
    open(out + ".go", "w").close()
    code, said = finish(reader)
    if code != 0:
        if "412" not in said:
            raise RigError("the reader failed: " + said[-300:])
        return True, "the reader got a 412"
    got = open(out, "rb").read()
    if got in (old, new):
        return True, "the reader got one version"
    return False, f"the reader exited 0 with neither version; it has half of each: {got == old[: SIZE // 2] + new[SIZE // 2 :]}"


main(test, Cluster(*LEAST))
