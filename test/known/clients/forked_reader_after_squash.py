"""An HfFileSystem with no cookies must get 412 for a part of a file that was replaced in the last 15 minutes.

A parent reads the start of a file. The file is deleted, the branch squashed and a new version pushed. Another process with the same token
lists the folder, and then a forked worker reads on. With --control there is no squash."""

from rig import CONTROL, Cluster, main

READER = """
import subprocess
def elsewhere(code):
    subprocess.run([sys.executable, "-c", "from huggingface_hub import *; " + code], check=True)
push = "upload_file(path_or_fileobj=b'%s' * 12000000, path_in_repo='rows.bin', repo_id='admin/m')"
api.create_repo("m")
elsewhere(push % "a")
f = HfFileSystem().open("admin/m/rows.bin")
start = f.read(5000)
elsewhere("delete_file('rows.bin', 'admin/m')")
if sys.argv[1] == "False":
    elsewhere("super_squash_history('admin/m')")
elsewhere(push % "b")
elsewhere("HfFileSystem().ls('admin/m')")
if os.fork() == 0:
    try:
        print(bytes(sorted(set(start + f.read()))).decode(), flush=True)
    except errors.HfHubHTTPError:
        print("refused", flush=True)
    os._exit(0)
os.wait()
"""


def test():
    with Cluster() as c:
        got = c.python("from huggingface_hub import errors" + READER, str(CONTROL), check=True).stdout.split()[-1]
        if got == "ab":
            return False, "the worker joined the start of the old version and the end of the new one, with no error"
        return True, "the worker got one version or an error: " + got


main(test)
