"""A download by branch must not be told that the branch does not exist because it was squashed meanwhile.

A JavaScript program downloads a file, replaces it, and downloads it again, which the hub delays. The branch is squashed during that delay.
With --control it is squashed before the second download."""

from rig import CONTROL, Cluster, main
from rig_extras import node

PROGRAM = """
const put = (text) => hub.uploadFile({ ...repo, file: { path: "config.json", content: new Blob([text]) } });
const get = () => hub.downloadFileToCacheDir({ ...repo, path: "config.json" }).then((p) => fs.readFileSync(p, "utf8"), String);
const headers = { Authorization: "Bearer " + repo.accessToken, "Content-Type": "application/json" };
const squash = () => fetch(repo.hubUrl + "/api/models/admin/m/super-squash/main", { method: "POST", headers, body: '{"message":"s"}' });
await hub.createRepo(repo);
await put("old");
await get();
await put("new");
if (process.argv[1] == "before") await squash();
else setTimeout(squash, 200);
console.log(await get());
"""


def test():
    with Cluster() as c:
        got = node(c, PROGRAM, "before" if CONTROL else "during").splitlines()[-1]
        return got == "new", "the download gave " + got


main(test)
