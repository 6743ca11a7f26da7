"""A gateway that reaches no stager must step aside while another can take its pushes. It stays ready if that other one lacks the hosts,
which a new file does not need. --control leaves the other gateway whole."""

import subprocess
import time

from rig import CONTROL, Cluster, main

PUSH = "api.upload_file(path_or_fileobj=os.urandom(100_000), path_in_repo='w.bin', repo_id=api.create_repo(sys.argv[1]).repo_id)"


def test():
    with Cluster("--stagers", "3") as c:
        if not CONTROL:
            c.sim("partition", "gateway-0", "--from", "host")
            time.sleep(10)
        c.sim("partition", "gateway-1", "--from", "stager")
        c.endpoint, until = c.gateways[1], time.time() + 30
        while c.http("/readyz")[0] == 200 and time.time() < until:
            time.sleep(1)

        def lands(gateway, seconds):
            try:
                return c.python(PUSH, f"m{gateway}", endpoint=c.gateways[gateway], timeout=seconds).returncode == 0
            except subprocess.TimeoutExpired:
                return False

        if c.http("/readyz")[0] != 200:
            return True, "gateway-1 has stepped aside"
        if not lands(0, 40):
            return True, "the other gateway took no push either"
        return lands(1, 10), "30 s after its cut gateway-1 was still ready; gateway-0 took a push, and gateway-1 was given 10 s for one"


main(test)
