"""`wget -c` and `curl -C -` by branch must give one version of a file, or fail.

Each fetches /raw/main/prompts.txt, the file is replaced by a longer one, and the same command runs again. With --control the URL is /resolve/."""

import subprocess

from rig import CONTROL, Cluster, RigError, main

PUT = "api.create_repo('m', exist_ok=True); api.upload_file(path_or_fileobj=sys.argv[1].encode(), path_in_repo='prompts.txt', repo_id='admin/m')"
OLD, NEW = "an old line\n" * 100, "a line of the new version\n" * 100


def test():
    with Cluster() as c:
        url, token = f"{c.endpoint}/admin/m/{'resolve' if CONTROL else 'raw'}/main/prompts.txt", "Authorization: Bearer " + c.token
        commands = {
            "wget -c": ["wget", "-q", "-c", "--header", token, url, "-O"],
            "curl -C -": ["curl", "-sfL", "-C", "-", "-H", token, url, "-o"],
        }

        def fetch(name):
            status = subprocess.run([*commands[name], f"{c.tmp}/{name}"], env=c.env(), timeout=100, check=False).returncode
            return status, open(f"{c.tmp}/{name}").read()

        c.python(PUT, OLD, check=True)
        if any(fetch(name) != (0, OLD) for name in commands):
            raise RigError("a first download failed")
        c.python(PUT, NEW, check=True)
        again = {name: fetch(name) for name in commands}
        mixed = [name for name, (status, got) in again.items() if status == 0 and got != NEW]
        if mixed:
            return False, " and ".join(mixed) + " exited 0 with the old version followed by the end of the new one"
        return True, "each gave the new version or failed"


main(test)
