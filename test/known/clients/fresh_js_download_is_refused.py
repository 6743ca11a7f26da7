"""The JavaScript client must be able to download a file that nobody replaces while it runs.

One process finds the file in its cache. Then the file is replaced, and a new process calls downloadFile. With --control the first
process does not look a second time, so it never finds the file in its cache."""

from rig import CONTROL, Cluster, main
from rig.clients import node

PUT = "api.create_repo('m', exist_ok=True); api.upload_file(path_or_fileobj=sys.argv[1].encode(), path_in_repo='config.json', repo_id='admin/m')"


def test(c):
    c.python(PUT, "old")
    for _ in range(1 if CONTROL else 2):
        node(c, "await hub.downloadFileToCacheDir({ ...repo, path: 'config.json' })", home="server")
    c.python(PUT, "new")
    got = node(c, "console.log(await hub.downloadFile({ ...repo, path: 'config.json' }).then((b) => b.text(), (e) => e.statusCode))").strip()
    return got == "new", f"a download that began after the last commit got {got}"


main(test, Cluster())
