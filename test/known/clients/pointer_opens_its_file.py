"""curl reads the first half of a large file, which is then replaced. It sends a HEAD for the pointer at /raw/, and asks for the second
half of the file. That must be refused, since it has not opened the file again. --control fetches the pointer with a GET."""

import os
import subprocess

from rig import CONTROL, Cluster, RigError, main


def test():
    with Cluster() as c:

        def upload():
            with open(os.path.join(c.tmp, "w.bin"), "wb") as f:
                f.write(os.urandom(4000))
            c.hf("upload", "admin/m", f.name, "w.bin", check=True)

        def curl(route, *flags):
            command = ["curl", "-sL", "--noproxy", "*", "-o", os.devnull, "-w", "%{http_code}", "-H", "Authorization: Bearer " + c.token, *flags]
            return subprocess.run([*command, f"{c.endpoint}/admin/m/{route}/main/w.bin"], capture_output=True, text=True, check=True).stdout

        upload()
        first = curl("resolve", "-r", "0-1999")
        upload()
        pointer = curl("raw") if CONTROL else curl("raw", "--head")
        if (first, pointer) != ("206", "200"):
            raise RigError(f"the first half got {first}, and the pointer {pointer}")
        second = curl("resolve", "-r", "2000-3999")
        return second == "412", f"the second half, of another version, got {second}"


if __name__ == "__main__":
    main(test)
