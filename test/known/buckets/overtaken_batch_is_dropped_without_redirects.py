"""A client that has the library's private hook and follows no redirects must not be told that a batch succeeded which was dropped.

Another process of its user writes one of the batch's paths before its first try, and again before its second. With --control it
writes only before the first."""

from rig import CONTROL, LEAST, Cluster, main
from rig.proxies import client_proxy

JOB = """
    from huggingface_hub.utils._http import hf_request_event_hook
    own = type(get_session())
    set_client_factory(lambda: own(event_hooks={"request": [hf_request_event_hook]}))
    api.batch_bucket_files("admin/b", add=[(b"mine", "result"), (b"done", "status")])"""


def test(c):
    api, writes = c.api(), [b"first"] if CONTROL else [b"first", b"second"]
    api.create_bucket("admin/b")

    def before(_, path):
        if path.endswith("/batch") and writes:
            api.batch_bucket_files("admin/b", add=[(writes.pop(0), "status")])

    code = c.python(JOB, endpoint=client_proxy(c.endpoint, before=before), check=False).returncode
    saved = [entry.path for entry in api.list_bucket_tree("admin/b")]
    return code != 0 or "result" in saved, f"the job exited {code}, and the bucket has {saved}"


main(test, Cluster(*LEAST, "--hosts=0"))
