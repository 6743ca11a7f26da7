"""A card's page drops the word <video> if the card also has that element. With --control it has no such element."""

import html
import re

from rig import CONTROL, LEAST, Cluster, RigError, main


def test(c):
    repo = c.api().create_repo("admin/m", private=False).repo_id
    c.commit(repo, {"README.md": b"Put <video> before the question.\n\n" + (b"" if CONTROL else b'<video src="demo.mp4" controls></video>\n')})
    status, page = c.http("/" + repo, headers={"Accept": "text/html"})
    sentence = re.search(r"Put(.*?)before the question", page.decode(), re.DOTALL)
    if not sentence:
        raise RigError(f"the page, a {status}, lacks the sentence")
    shown = html.unescape(re.sub(r"<[^>]*>", "", sentence[0]))
    return "<video>" in shown, f"the page says {shown!r}"


main(test, Cluster(*LEAST, "--anonymous-read"))
