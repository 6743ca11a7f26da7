"""A read that waits after its access check shows what was made after its caller lost access.

--control ends the waits before anything changes.
"""

import json
import re
import socket
import threading
import time

import rig


@rig.may_miss
def scenario(c):
    c.setup()
    url = c.endpoint()
    host, port = url[7:].split(":")
    c.run("user", "add", "eve")
    eve = json.loads(rig.http(url + "/api/granary/tokens/create", c.token, {"user": "eve"})[1])["secret"]
    c.python("""
for r in "admin/m", "admin/other": api.create_repo(r, private=False)
api.create_discussion("admin/m", "harmless")
for k in range(8): api.create_commit("admin/other", [CommitOperationAdd("/".join(["d" * 240] * 3) + f"/{k}-{i}" + "n" * 200, b"x") for i in range(1000)], commit_message="c")""")

    def waiting():
        return float(re.search(r"^granary_gateway_requests_waiting_for_memory (\S+)", c.ops("gateway-0", "/metrics")[1], re.MULTILINE)[1])

    def send(line):
        s = socket.socket()
        s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        s.connect((host, int(port)))
        s.sendall(f"{line} HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {eve}\r\nConnection: close\r\n\r\n".encode())
        return s

    # The reads wait for memory, behind long answers that the same user reads slowly.
    slow, got = [], {}
    while len(slow) < 150 and waiting() < 3:
        slow.append(send("GET /api/models/admin/other?blobs=true"))
        time.sleep(0.05)
    paths = ["/admin/m/refs", "/admin/m/discussions", "/admin/m/discussions/1", "/api/models/admin/m/refs", "/api/models/admin/m/discussions/1"]
    readers = [threading.Thread(target=lambda p=p: got.update({p: rig.http(url + p, eve, timeout=70)[1]})) for p in paths]
    for t in readers:
        t.start()
    time.sleep(1)

    def finish():
        for s in slow:
            s.close()
        for t in readers:
            t.join()

    if rig.CONTROL:
        finish()
    c.run("user", "disable", "eve")
    rig.say("a new request gets", rig.http(url + "/api/models/admin/m/refs", eve)[0])
    c.python("""
api.upload_file(repo_id="admin/m", path_in_repo="README.md", path_or_fileobj=b"x", commit_message="SECRET message")
api.create_branch("admin/m", branch="SECRET-branch")
api.create_discussion("admin/m", "SECRET title")
api.comment_discussion("admin/m", 1, "SECRET comment")""")
    if not rig.CONTROL:
        finish()
    leaked = {p: m[0].decode() for p, b in got.items() if (m := re.search(rb"SECRET[- ]\w+", b))}
    return not leaked, f"reads that showed what was made after access had ended: {leaked}"


rig.main(scenario, hosts=1)
