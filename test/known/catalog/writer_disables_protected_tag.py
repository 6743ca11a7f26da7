"""Nobody can delete or move a protected tag.

A release is tagged with its date, and protected. A writer makes a tag `imported/ID` whose id starts with those digits, on another
commit, and deletes it again. The release must still download. With --control the id starts with other digits.
"""

import os

import rig

RELEASE = "20270107"


def test(c):
    from huggingface_hub import hf_hub_download

    c.granary("org", "add", "lab")
    admin, writer = c.api(c.admin), c.api(c.user("bob", "lab", "write"))
    admin.create_repo("lab/model")
    weights = os.urandom(500_000)
    admin.upload_file(repo_id="lab/model", path_in_repo="model.bin", path_or_fileobj=weights)
    admin.create_tag("lab/model", tag=RELEASE)
    c.granary("protect", "add", "lab/model", "--tag", "2027*")
    writer.upload_file(repo_id="lab/model", path_in_repo="model.bin", path_or_fileobj=os.urandom(500_000))

    name = "imported/" + ("19990107" if rig.CONTROL else RELEASE).ljust(40, "0")
    if c.http("POST", "/api/models/lab/model/tag/main", writer.token, {"tag": name}).ok:
        writer.delete_tag("lab/model", tag=name)
    try:
        got = open(hf_hub_download("lab/model", "model.bin", revision=RELEASE, token=c.admin, endpoint=c.endpoint), "rb").read()
    except Exception as e:
        raise rig.Fault(
            f"the protected tag {RELEASE} can no longer be downloaded ({type(e).__name__}): {c.get('lab/model', RELEASE, 'model.bin', c.admin)}"
        )
    if got != weights:
        raise rig.Fault("the protected tag gave other bytes")
    return "the protected tag still gives its file"


rig.run(test)
