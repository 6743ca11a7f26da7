"""upload_large_folder misses the answer to its commit, and a colleague replaces one of the files. The client sends the
commit again by itself, and that undoes the colleague's. --control uses upload_folder, whose repeat is recognised."""

import os

from rig import CONTROL, Cluster, RigError, main
from rig_extras import proxy


def scenario(c, release):
    repo, folder = "admin/rows-" + release, os.path.join(c.tmp, "folder" + release)
    os.mkdir(folder)
    open(os.path.join(folder, "labels.json"), "w").write('"first"')
    open(os.path.join(folder, "rows.bin"), "wb").write(os.urandom(100_000))
    c.python(f"api.create_repo('{repo}')", check=True)
    lost = []

    def after(method, path):
        if "/commit/" in path and not lost and c.http(f"/{repo}/raw/main/labels.json")[0] == 200:
            lost.append(path)
            c.python(f"api.upload_file(repo_id='{repo}', path_in_repo='labels.json', path_or_fileobj=b'\"newer\"')", check=True)
            return False
        return True

    call = "upload_folder" if CONTROL else "upload_large_folder"
    r = c.python(
        f"api.{call}(repo_id='{repo}', folder_path=sys.argv[1], repo_type='model')", folder, release=release, endpoint=proxy(c.endpoint, after=after)
    )
    if not lost:
        raise RigError("no answer was lost: " + r.stderr[-300:])
    now = c.http(f"/{repo}/raw/main/labels.json")[1].decode()
    return now == '"newer"', f"{release}: {call} exits {r.returncode}, and main has {now}"


def test():
    with Cluster() as c:
        results = [scenario(c, release) for release in ("1.32", "0.36")]
        return all(right for right, _ in results), "; ".join(sentence for _, sentence in results)


if __name__ == "__main__":
    main(test)
