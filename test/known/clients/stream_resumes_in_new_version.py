"""An HfFileSystem stream goes on in the new version of its file, with no error and all its cookies.

A process streams a file (block_size=0), and is busy for 70 s in the middle, so the gateway closes that connection. The
file is replaced meanwhile, and the process looks at the start of the new version through another handle. The stream then
resumes by itself. It must give one whole version or fail. With --control the process does not look at the new version.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Cluster, main

READER = """
import subprocess, time
repo, control, size = sys.argv[1], sys.argv[2] == "True", 48 << 20

def colleague_writes(letter):
    code = f"from huggingface_hub import upload_file; upload_file(path_or_fileobj=b'{letter}' * {size}, path_in_repo='shard.tar', repo_id='{repo}')"
    subprocess.run([sys.executable, "-c", code], check=True, capture_output=True)

api.create_repo(repo)
colleague_writes("A")
fs = HfFileSystem()
stream = fs.open(repo + "/shard.tar", block_size=0)
got = stream.read(1 << 20)
colleague_writes("B")
try:
    if not control:
        fs.invalidate_cache()
        fs.head(repo + "/shard.tar", 512)
    time.sleep(70)
    while block := stream.read(1 << 20):
        got += block
except Exception:
    print("refused")
else:
    print("whole" if got in (b"A" * size, b"B" * size) else f"MIXED: {got.count(b'A')} old bytes and {got.count(b'B')} new")
"""


def test():
    with Cluster() as c, ThreadPoolExecutor(3) as pool:
        releases = ("current", "1.32", "0.36")
        runs = [
            pool.submit(c.python, READER, "admin/m-" + release, str(CONTROL), release=release, check=True, timeout=170, home=release)
            for release in releases
        ]
        said = {release: run.result().stdout.strip() for release, run in zip(releases, runs)}
        print(said)
        mixed = [release for release in releases if said[release] not in ("whole", "refused")]
        if mixed:
            return False, "the stream joined two versions with no error, with " + ", ".join(mixed)
        return True, "every stream gave one whole version or was refused"


main(test)
