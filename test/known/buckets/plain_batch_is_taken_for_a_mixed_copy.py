"""A process lists a repository, and later downloads a file that another has changed since. Its batch of that file and one more must land.

With --control the file does not change."""

from rig import CONTROL, LEAST, Cluster, RigError, main, may_miss

JOB = """
    import subprocess
    list(api.list_repo_tree("admin/m", recursive=True))
    if sys.argv[1:]:
        subprocess.run([sys.executable, "-c", sys.argv[1]], check=True)
    config = hf_hub_download("admin/m", "config.json")
    api.batch_bucket_files("admin/b", add=[(config, "config.json"), (b"done", "log.txt")])"""
CHANGE = "import huggingface_hub as h; h.upload_file(repo_id='admin/m', path_in_repo='config.json', path_or_fileobj=b'[2]')"


def test(c):
    api = c.api()
    api.create_repo("admin/m")
    api.create_bucket("admin/b")
    c.commit("admin/m", {"config.json": b"[1]", "notes.txt": b"notes"})
    try:
        c.python(JOB, *([] if CONTROL else [CHANGE]))
    except RigError as e:
        if "the source changed" not in str(e):
            raise
        return False, "the batch got a 412, as a copy of two commits"
    return True, "the batch landed"


main(may_miss(test), Cluster(*LEAST))
