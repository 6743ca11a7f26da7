"""A process that has made no copy must be able to delete a folder.

It looks a file up twice, as one that polls it does. Another process then replaces that file, and the first deletes an old checkpoint.
With --control it looks only once."""

from rig import CONTROL, Cluster, main

PUT = "api.upload_file(path_or_fileobj=b'2', path_in_repo='status.json', repo_id='admin/run')"


def test(c):
    api = c.api()
    repo = api.create_repo("run").repo_id
    c.commit(repo, {"status.json": b"1", "checkpoint-1/config.json": b"{}"})
    for _ in range(1 if CONTROL else 2):
        api.get_paths_info(repo, ["status.json"])
    c.python(PUT)
    try:
        api.delete_folder("checkpoint-1", repo)
    except OSError as e:
        if e.response.status_code != 412:
            raise
        return False, f"the deletion was refused: {e.server_message}"
    return True, "the folder was deleted"


main(test, Cluster("--stagers=3"))
