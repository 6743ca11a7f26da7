"""Plain use. The Rust client cannot upload a folder of 5,001 files, though a commit may have 25,000. --control has 5,000."""

import os

from rig import CONTROL, Cluster, main
from rig_extras import rust


def test():
    with Cluster() as c:
        c.python("api.create_repo('admin/m')", check=True)
        folder = os.path.join(c.tmp, "d")
        os.mkdir(folder)
        for i in range(5000 if CONTROL else 5001):
            open(f"{folder}/{i}.json", "w").write(str(i))
        r = rust(c, "put-folder", "admin/m", folder)
        return r.returncode == 0, f"upload_folder exited {r.returncode}: {(r.stdout + r.stderr)[:400]}"


main(test)
