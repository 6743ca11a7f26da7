"""The public Hub tags a model by its files, so filter="safetensors" finds those with such weights. Here the search succeeds and finds
nothing, although the model is there. What is unsupported must get a 501.

--control also names the tag in the model's card."""

import json

from rig import CONTROL, LEAST, Cluster, main


def test(c):
    api = c.api()
    from huggingface_hub.errors import HfHubHTTPError

    header = json.dumps({"w": {"dtype": "U8", "shape": [4], "data_offsets": [0, 4]}}).encode()
    card = b"---\ntags: [safetensors]\n---\n" if CONTROL else b"---\nlicense: mit\n---\n"
    api.create_repo("admin/m")
    c.commit("admin/m", {"README.md": card, "model.safetensors": len(header).to_bytes(8, "little") + header + bytes(4)})
    try:
        found = [model.id for model in api.list_models(filter="safetensors")]
    except HfHubHTTPError as e:
        if e.response.status_code != 501:
            raise
        return True, "the search got a 501"
    return found == ["admin/m"], f"the search found {found}"


main(test, Cluster(*LEAST, "--hosts=0"))
