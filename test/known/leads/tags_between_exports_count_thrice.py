"""Six checkpoints of a 3 MB adapter are followed by three tags, with a picture of 400 kB added between them. `retain --last 3` must
keep three checkpoints. --control makes the pictures 2 kB."""

import sys

import rig


def scenario(c):
    c.setup()
    c.python(f"""
import os
api.create_repo('admin/m')
def upload(path, size):
    api.upload_file(path_or_fileobj=bytes(1) + os.urandom(size), path_in_repo=path, repo_id='admin/m')
for _ in range(6):
    upload('model.safetensors', 3 << 20)
api.create_tag('admin/m', tag='a')
for name in 'bc':
    upload(name + '.png', {2000 if "--control" in sys.argv else 400_000})
    api.create_tag('admin/m', tag=name)
""")
    going = c.run("retain", "admin/m", "--last", "3", "--dry-run").stdout.count("model.safetensors")
    return going <= 3, f"{going} of 6 checkpoints would go"


rig.main(scenario)
