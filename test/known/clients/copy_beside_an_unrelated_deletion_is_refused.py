"""A copy must land if neither its sources nor its targets change while it runs.

A job copies its newest checkpoint to best/. Just before that commit, another process deletes an older checkpoint, whose config is
the same as in all the others. With --control the older checkpoint has a config of its own."""

import os

from rig import CONTROL, Cluster, main

NAMES = ["config.json", "model.bin"]


def test(c):
    api = c.api()
    from huggingface_hub import CommitOperationCopy, get_session

    repo = api.create_repo("run").repo_id
    for folder, config in {"step-1": b"[]" if CONTROL else b"{}", "best": b"{}", "step-2": b"{}"}.items():
        c.commit(repo, {f"{folder}/config.json": config, f"{folder}/model.bin": os.urandom(9000)})

    def delete_first(request):
        if "/commit/" in request.url.path:
            get_session().event_hooks["request"].remove(delete_first)
            c.python("api.delete_folder('step-1', 'admin/run')")

    get_session().event_hooks["request"].append(delete_first)
    try:
        api.create_commit(repo, [CommitOperationCopy(f"step-2/{name}", f"best/{name}") for name in NAMES], commit_message="A new best")
    except OSError as e:
        if e.response.status_code != 412:
            raise
        return False, f"the copy was refused: {e.server_message}"
    return True, "the copy has landed"


main(test, Cluster("--stagers=3"))
