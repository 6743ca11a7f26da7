"""A commit id's first 7 digits mean one tree for good, so a download by them can be resumed.

The file replaced another in that commit. With --control the id is whole."""

from rig import CONTROL, Cluster, main

PUT = """
api.create_repo("m", exist_ok=True)
print(api.upload_file(path_or_fileobj=sys.argv[1].encode() * 20, path_in_repo="a.txt", repo_id="admin/m").oid)
"""


def test():
    with Cluster() as c:
        commit = [c.python(PUT, letter, check=True).stdout.split()[-1] for letter in "ab"][-1]
        got = c.http(f"/admin/m/resolve/{commit[: 40 if CONTROL else 12]}/a.txt", Range="bytes=10-")
        return got == (206, b"b" * 10), f"the rest of the file was answered with {got}"


main(test)
