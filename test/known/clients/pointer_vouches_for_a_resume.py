"""A resumed download must not join two versions because the same program has read the file's pointer.

wget is cut off in a large file, which is then replaced. The next `wget -c` fetches the pointer at /raw/ and then the file.
With --control it fetches only the file."""

import os
import subprocess

from rig import CONTROL, Cluster, main

PUT = "api.create_repo('m', exist_ok=True); api.upload_file(path_or_fileobj=sys.argv[1].encode() * 2**21, path_in_repo='w.bin', repo_id='admin/m')"


def test():
    with Cluster() as c:

        def wget(*views):
            urls = [f"{c.endpoint}/admin/m/{view}/main/w.bin" for view in views]
            command = ["wget", "-qc", "-x", "-nH", "--header", "Authorization: Bearer " + c.token, *urls]
            return subprocess.run(command, cwd=c.tmp, env=c.env(), timeout=100, check=False).returncode

        path = os.path.join(c.tmp, "admin/m/resolve/main/w.bin")
        c.python(PUT, "a", check=True)
        wget("resolve")
        os.truncate(path, 2**20)
        c.python(PUT, "b", check=True)
        status = wget("resolve") if CONTROL else wget("raw", "resolve")
        got = open(path, "rb").read()
        return status != 0 or got == b"b" * 2**21, f"wget exited {status} with {got.count(b'a')} old bytes and {got.count(b'b')} new ones"


main(test)
