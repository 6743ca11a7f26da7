"""A job gives the library an HTTP client of its own, as for a proxy or a private certificate authority. Such a client follows no
redirects unless it is told to. The hub answers each batch's first try with a 307, which the library takes for success, so
sync_bucket returns and has saved nothing. With --control the client follows redirects."""

import os

from rig import CONTROL, LEAST, Cluster, main

JOB = """
    own = type(get_session())
    set_client_factory(lambda: own(timeout=60, **json.loads(sys.argv[2])))
    try:
        api.sync_bucket(sys.argv[1], "hf://buckets/admin/runs")
        print("succeeded")
    except Exception as e:
        print("failed with", repr(e)[:70])"""


def test(c):
    c.api().create_bucket("admin/runs")
    folder = c.folder("out", {"model.bin": os.urandom(1 << 20)})
    said = c.python(JOB, folder, '{"follow_redirects": true}' if CONTROL else "{}").stdout.splitlines()[-1]
    saved = [entry.path for entry in c.api().list_bucket_tree("admin/runs")]
    return bool(saved) or said != "succeeded", f"the sync {said}, and the bucket has {saved}"


main(test, Cluster(*LEAST, "--hosts=0"))
