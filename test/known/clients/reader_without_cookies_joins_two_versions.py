"""A reader of ranges must get one version of a file, or an error.

It keeps no cookies, opens the file with a HEAD and reads the first half. The file is replaced, and another process with the same token and
program opens it. Then the first reads the second half. With --control there is no other process."""

import subprocess

from rig import CONTROL, Cluster, RigError, main

PUT = """
api.create_repo("m", exist_ok=True)
api.upload_file(path_or_fileobj=sys.argv[1].encode() * 2000000, path_in_repo="w.bin", repo_id="admin/m")
"""


def test(c):

    def curl(*args):
        command = ["curl", "-sfL", "-H", "Authorization: Bearer " + c.token, *args, c.endpoint + "/admin/m/resolve/main/w.bin"]
        return subprocess.run(command, env=c.env(), capture_output=True, timeout=100, check=False)

    c.python(PUT, "a")
    opening, first = curl("-I"), curl("-r", "0-999999")
    if opening.returncode or first.returncode:
        raise RigError("the reader could not begin")
    c.python(PUT, "b")
    if not CONTROL:
        curl("-I")
    second = curl("-r", "1000000-1999999")
    if second.returncode == 0 and set(first.stdout) != set(second.stdout):
        return False, "the reader got the first half of the old version and the second half of the new one, with no error"
    return True, "the reader got one version or an error"


main(test, Cluster())
