"""A forked worker must be able to read a file that has not changed since its parent started. It has no cookies, and gets a 412 because the
file was replaced shortly before. --control leaves out the earlier version."""

from rig import CONTROL, SMALL, Cluster, main

WRITER = """
api.create_repo("m")
for text in sys.argv[1:]:
    api.upload_file(path_or_fileobj=text.encode() * 100, path_in_repo="rows.txt", repo_id="admin/m")
"""

READER = """
f = HfFileSystem().open("admin/m/rows.txt", block_size=30)
if os.fork() == 0:
    try:
        f.seek(150)
        print(f.read(3))
    except Exception as e:
        print(e)
else:
    os.wait()
"""


def test(c):
    c.python(WRITER, *([] if CONTROL else ["old"]), "new")
    got = c.python(READER).stdout.strip()
    return got == "b'new'", "the worker's read gave " + got


main(test, Cluster(*SMALL))
