"""`curl -C -` and `wget -c` join two versions of a file and exit 0, if a squash came between them.

A download of main's weights is interrupted. The owner frees space in the usual way: deletes the file, squashes, and pushes
the new weights. The download is resumed. It must give one whole version, or fail. --control leaves out the squash.
"""

import os
import shutil
import subprocess

from rig import CONTROL, Cluster, main

SIZE = 4 << 20


def test():
    with Cluster() as c:
        old, new = os.urandom(SIZE), os.urandom(SIZE)
        source, url = os.path.join(c.tmp, "model.safetensors"), c.endpoint + "/admin/m/resolve/main/model.safetensors"
        open(source, "wb").write(old)
        c.hf("upload", "admin/m", source, check=True)
        auth = "Authorization: Bearer " + c.token
        tools = {"curl": ["curl", "-fsSL", "-H", auth, "-C", "-", url, "-o"], "wget": ["wget", "-q", "--header", auth, "-c", url, "-O"]}
        tools = {name: command + [os.path.join(c.tmp, name)] for name, command in tools.items() if shutil.which(name)}
        for command in tools.values():
            subprocess.run(command, env=c.env(), check=True)
            os.truncate(command[-1], SIZE // 2)  # what an interruption leaves

        c.python("api.delete_file('model.safetensors', 'admin/m')", check=True)
        if not CONTROL:
            c.python("api.super_squash_history('admin/m')", check=True)
        open(source, "wb").write(new)
        c.hf("upload", "admin/m", source, check=True)

        mixed = []
        for name, command in tools.items():
            code, got = subprocess.run(command, env=c.env(), capture_output=True, check=False).returncode, open(command[-1], "rb").read()
            print(name, "exit", code, "old start + new end:", got == old[: SIZE // 2] + new[SIZE // 2 :])
            if code == 0 and got not in (old, new):
                mixed.append(name)
        if mixed:
            return False, " and ".join(mixed) + " exited 0 with a file that is half the old version and half the new"
        return True, "every resumed download was refused or gave one whole version"


main(test)
