"""The public Hub tags a model with the model_type of its config, so filter="llama" finds it. Here the search succeeds and finds nothing.
The hub cannot tell such a name from a tag that no card has, so it gives no 501.

--control also names the tag in the model's card."""

from rig import CONTROL, LEAST, Cluster, main


def test(c):
    api = c.api()
    api.create_repo("admin/m")
    card = b"---\ntags: [llama]\n---\n" if CONTROL else b"---\nlicense: mit\n---\n"
    c.commit("admin/m", {"README.md": card, "config.json": b'{"model_type": "llama"}'})
    status, found = c.http("/api/models?filter=llama")
    return status == 501 or b'"admin/m"' in found, f"the search got a {status}: {found.decode():.100}"


main(test, Cluster(*LEAST, "--hosts=0"))
