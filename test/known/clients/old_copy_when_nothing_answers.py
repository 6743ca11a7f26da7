"""A download of main must give the latest file or fail. While the gateway is frozen, the stock client exits 0 with the copy that it has.

--control leaves the gateway running."""

import os
import signal

from rig import CONTROL, SMALL, Cluster, main

DOWNLOAD = "print(open(hf_hub_download('admin/m', 'a.txt')).read())"


def test(c):
    put = "api.upload_file(path_or_fileobj=sys.argv[1].encode(), path_in_repo='a.txt', repo_id='admin/m')\n"
    c.python("api.create_repo('m')\n" + put + DOWNLOAD, "old", home="reader", HF_HUB_ETAG_TIMEOUT="100")
    c.python(put, "new")
    gateway = c.pid("gateway-0")
    if not CONTROL:
        os.kill(gateway, signal.SIGSTOP)
    try:
        r = c.python(DOWNLOAD, home="reader", timeout=300, check=False)
    finally:
        os.kill(gateway, signal.SIGCONT)
    got = r.stdout.strip()
    return r.returncode != 0 or got == "new", f"main has 'new', and the download exited {r.returncode} with {got!r}"


main(test, Cluster(*SMALL))
