"""A read that spans a restore gets parts of two versions of a file, with no error.

A file in a repository and one in a bucket are replaced after the last backup. Readers take the first half of the new version, the
catalog is restored, and they go on. They are `curl -C -`, and an HfFileSystem file whose program tries again while the hub is away.
Each must end with one whole version, or fail. With --control the old version is put back by an upload, in place of the restore.
"""

import os
import random

from rig import CONTROL, RigError, finish, main, may_miss, python, until
from rig.backups import Operated

SIZE = 12 << 20
READER = """
name, out = sys.argv[1:]
with HfFileSystem().open(name, "rb") as f:
    data = f.read(1 << 20)
    open(out + ".begun", "w").close()
    while not os.path.exists(out + ".go"):
        time.sleep(0.1)
    for _ in range(60):
        try:
            data += f.read()
            break
        except Exception as e:
            status = getattr(getattr(e, "response", None), "status_code", 500)
            if status < 500:
                raise
            time.sleep(1)
    else:
        sys.exit("the hub did not come back")
open(out, "wb").write(data)
"""


def test(c):
    c.setup()
    old, new = random.Random(1).randbytes(SIZE), random.Random(2).randbytes(SIZE)

    def upload(data):
        c.python(
            """
            api.create_repo("admin/m", private=True, exist_ok=True)
            api.upload_file(repo_id="admin/m", path_in_repo="data.bin", path_or_fileobj=sys.argv[1])
            api.create_bucket("admin/b", exist_ok=True)
            api.batch_bucket_files("admin/b", add=[(sys.argv[1], "data.bin")])""",
            c.folder("source", {"data.bin": data}) + "/data.bin",
        )

    def curl(url, out, *flags):
        return c.run(["curl", "-fsSL", "-H", "Authorization: Bearer " + c.token, *flags, "-o", out, c.endpoint + url], check=False).returncode

    upload(old)
    c.placed()
    c.take_backup()
    upload(new)

    urls = {"repository": "/admin/m/resolve/main/data.bin", "bucket": "/buckets/admin/b/resolve/data.bin"}
    names = {"repository": "admin/m/data.bin", "bucket": "buckets/admin/b/data.bin"}
    for kind, url in urls.items():
        if curl(url, c.path("curl-" + kind)) or open(c.path("curl-" + kind), "rb").read() != new:
            raise RigError("the first download failed")
        os.truncate(c.path("curl-" + kind), SIZE // 2)  # as the outage would have left it
    readers = {kind: c.spawn(python(READER, name, c.path("fs-" + kind))) for kind, name in names.items()}
    until("the readers", lambda: all(os.path.exists(c.path(f"fs-{kind}.begun")) for kind in names))

    if CONTROL:
        upload(old)
    c.kill("gateway-0")
    for kind in names:
        open(c.path(f"fs-{kind}.go"), "w").close()
    until("the readers to find the hub away", lambda: all("Retrying" in open(r.log).read() for r in readers.values()))
    if CONTROL:
        c.start("gateway-0")
        c.ready("gateway-0")
    else:
        c.restore()

    outcomes = {}
    for kind in names:
        outcomes["curl-" + kind] = curl(urls[kind], c.path("curl-" + kind), "-C", "-")
        outcomes["fs-" + kind] = finish(readers[kind])[0]
    mixed = [who for who, code in outcomes.items() if code == 0 and open(c.path(who), "rb").read() not in (old, new)]
    for who in mixed:
        got = open(c.path(who), "rb").read()
        print(who, "starts as the new version:", got[:4096] == new[:4096], "and ends as the old:", got[-4096:] == old[-4096:])
    return not mixed, f"readers that succeeded with bytes of no version: {mixed}; exit codes: {outcomes}"


main(may_miss(test), Operated())
