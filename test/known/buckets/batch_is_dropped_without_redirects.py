"""A client that has the library's private hook and follows no redirects must not be told that a batch succeeded which was dropped.

With --control it follows them."""

from rig import CONTROL, LEAST, Cluster, main

JOB = f"""
    from huggingface_hub.utils._http import hf_request_event_hook
    own = type(get_session())
    set_client_factory(lambda: own(event_hooks={{"request": [hf_request_event_hook]}}, follow_redirects={bool(CONTROL)}))
    api.batch_bucket_files("admin/b", add=[(b"mine", "result")])"""


def test(c):
    api = c.api()
    api.create_bucket("admin/b")
    code = c.python(JOB, check=False).returncode
    saved = [entry.path for entry in api.list_bucket_tree("admin/b")]
    return code != 0 or "result" in saved, f"the job exited {code}, and the bucket has {saved}"


main(test, Cluster(*LEAST, "--hosts=0"))
