"""A card shows images only from its own repository.

A card links an image by a path that starts with another repository's name. With --control it links one of its own.
"""

import html
import re

import rig

PICTURE = b"\x89PNG\r\n\x1a\n" + bytes(range(64))


def test(c):
    api, stranger = c.api(c.admin), c.api(c.user("stranger"))
    api.create_repo("admin/secret", private=True)
    api.upload_file(repo_id="admin/secret", path_in_repo="plot.png", path_or_fileobj=PICTURE)
    stranger.create_repo("stranger/model")
    stranger.upload_file(repo_id="stranger/model", path_in_repo="own.png", path_or_fileobj=PICTURE + b"own")
    link = "own.png" if rig.CONTROL else "/admin/secret/resolve/main/plot.png"
    stranger.upload_file(repo_id="stranger/model", path_in_repo="README.md", path_or_fileobj=f"# Results\n\n![plot]({link})\n".encode())

    session = {"Cookie": "granary_session=" + c.admin}
    page = c.http("GET", "/stranger/model", None, headers=session).must().body.decode()
    for source in map(html.unescape, re.findall(r'<img[^>]* src="(/[^/"][^"]*)"', page)):
        if c.http("GET", source, None, headers=session).body == PICTURE:
            raise rig.Fault(f"the card of stranger/model shows its viewer {source}, from a private repository that its author cannot read")
    return "the card shows no image of another repository"


rig.run(test)
