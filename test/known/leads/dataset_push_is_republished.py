"""After a restore, push_to_hub(private=True) of datasets uploads to a withheld repository. `republish --all` runs just before the
push commits. The rows must not become public. --control republishes after the push."""

import sys

import rig

PUSH = """
import datasets, os, subprocess
commit = HfApi.create_commit
def late_commit(*args, **kwargs):
    if os.environ["RACE"]:
        subprocess.run([os.environ["BIN"], "republish", "--all"], check=True)
    return commit(*args, **kwargs)
HfApi.create_commit = late_commit
datasets.Dataset.from_dict({"secret": [1, 2, 3]}).push_to_hub("admin/rows", private=True)
"""


def scenario(c):
    c.setup()
    c.run("user", "add", "bob")
    bob = c.run("token", "create", "bob").stdout.split()[-1]
    c.python("api.create_repo('admin/rows', repo_type='dataset', private=False)")
    c.run("control", "backup")
    c.python("api.update_repo_settings('admin/rows', repo_type='dataset', private=True)")
    controls, members = c.names("control"), c.names("stager") + c.names("gateway")
    c.stop(*controls, *members)
    c.empty(*controls)
    c.run("control", "restore", "--dir", c.dir("control-0"), "--hosts", ",".join(map(c.peer, c.names("host")[:3])))
    c.start(*controls, *members)
    c.ready(*controls, *members)
    rig.until("every node to be up", lambda: set(c.states().values()) == {"up"})
    push = c.python(PUSH, client="ml", check=False, BIN=c.binary, RACE="" if "--control" in sys.argv else "1")
    rig.say(push.stdout, push.stderr[-500:], c.run("republish", "--all").out)
    status, _ = c.get("datasets/admin/rows", "data/train-00000-of-00001.parquet", token=bob)
    return status != 200, f"the push exits {push.returncode}, and an outsider who asks for its rows gets {status}"


rig.main(scenario)
