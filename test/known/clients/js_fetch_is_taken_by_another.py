"""The JavaScript client must get the version that it began with, or an error, and a download by commit id must have that commit's bytes.

Between the two requests of downloadFileToCacheDir, a plain downloadFile of the same file runs, and the file is replaced. That takes far
less than the second which the manual allows. With --control there is no downloadFile."""

from rig import CONTROL, Cluster, main
from rig_extras import node

PROGRAM = """
await hub.createRepo(repo);
const put = async (text) => (await hub.uploadFile({ ...repo, file: { path: "config.json", content: new Blob([text]) } })).commit.oid;
const first = await put("old"), config = { ...repo, path: "config.json" };
let pause;
const meanwhile = async (url, options) => {
  if (String(url).includes("/resolve/main/")) {
    const began = Date.now();
    if (process.argv[1] == "False") await hub.downloadFile(config);
    await put("new");
    pause = Date.now() - began;
  }
  return fetch(url, options);
};
await hub.downloadFileToCacheDir({ ...config, fetch: meanwhile }).catch((e) => console.log("refused"));
console.log(pause, fs.readFileSync(await hub.downloadFileToCacheDir({ ...config, revision: first }), "utf8"));
"""


def test():
    with Cluster() as c:
        pause, got = node(c, PROGRAM, str(CONTROL)).split()[-2:]
        if got != "old":
            return False, f"after a pause of {pause} ms, a download of the first commit by its id gives the second's bytes"
        return True, "the first commit has its own bytes"


main(test)
