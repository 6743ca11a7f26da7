"""The Rust client must get the version that it began with, or an error, and a download by commit id must have that commit's bytes.

Between its HEAD and its GET, a regular file grows past 1 MiB and so becomes a large one. With --control it grows but stays regular."""

from rig import CONTROL, Cluster, main
from rig_extras import proxy, rust

PUT = """
api.create_repo("m", exist_ok=True)
print(api.upload_file(path_or_fileobj=b"{}\\n" * int(sys.argv[1]), path_in_repo="log.jsonl", repo_id="admin/m").oid)
"""


def test():
    with Cluster() as c:
        first, pushes = c.python(PUT, "300000", check=True).stdout.split()[-1], []

        def before(method, path):
            if method == "GET" and "/resolve/" in path and not pushes:
                pushes.append(c.python(PUT, "310000" if CONTROL else "400000", check=True))

        by_branch = rust(c, "get", "admin/m", "log.jsonl", home="server", endpoint=proxy(c.endpoint, before))
        by_id = c.python("print(os.path.getsize(hf_hub_download('admin/m', 'log.jsonl', revision=sys.argv[1])))", first, home="server", check=True)
        size = int(by_id.stdout.split()[-1])
        if size != 900000:
            return False, f"the Rust client exited {by_branch.returncode}, and a download of the first commit now gives {size} bytes, not 900000"
        return True, f"the Rust client exited {by_branch.returncode}, and the first commit has its own bytes"


main(test)
