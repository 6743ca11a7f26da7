"""A user goes back to an earlier version with upload_large_folder, and the job is killed before it commits. Another version is uploaded,
and then the job is run again. It exits 0, and the branch keeps the other version. --control goes to a version that is new."""

import os

from rig import CONTROL, Cluster, main
from rig_extras import large_folder


def scenario(c, release):
    repo, wanted = "admin/rows-" + release, "v3" if CONTROL else "v1"

    def upload(name, text, **how):
        folder = os.path.join(c.tmp, name + release)
        if not os.path.exists(folder):
            os.mkdir(folder)
            open(os.path.join(folder, "labels.txt"), "w").write(text)
        return large_folder(c, repo, folder, release, **how)

    upload("first", "v1")
    upload("back", wanted, kill="before")
    upload("second", "v2")
    code, now = upload("back", wanted), c.http(f"/{repo}/raw/main/labels.txt")[1].decode()
    return code != 0 or now == wanted, f"{release}: the resumed upload of {wanted} exits {code}, and main has {now}"


def test():
    with Cluster() as c:
        results = [scenario(c, release) for release in ("1.32", "0.36")]
        return all(right for right, _ in results), "; ".join(sentence for _, sentence in results)


if __name__ == "__main__":
    main(test)
