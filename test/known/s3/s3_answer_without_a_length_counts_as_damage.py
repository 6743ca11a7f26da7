"""A proxy before the S3 service sends objects whole and right, but chunked, with no Content-Length. HTTP allows that, and minio-go gives it
as size -1. Every shard is taken for cut short, so the file cannot be read and is called lost. --control keeps the lengths."""

from rig import CONTROL, main, wait
from rig.s3 import InS3, is_shard


def chunked(h, sent):
    if h.command != "GET" or not is_shard(h.path):
        return False
    status, body, headers = h.ask(sent)
    h.send_response_only(status)
    for name, value in [(n, v) for n, v in headers if n.lower() != "content-length"] + [("Transfer-Encoding", "chunked")]:
        h.send_header(name, value)
    h.end_headers()
    h.wfile.write(b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body))
    return True


def test(c):
    c.setup()
    c.push("admin/m", "w.bin", size=1_000_000)
    c.placed()
    c.drop_caches()
    if not CONTROL:
        c.s3.fault = chunked
    if not (bad := c.unreadable()):
        return True, "the file was read"
    lost = wait(lambda: c.status()["bundles"]["lost"], 45, 2)
    return not lost, f"the hosts are {c.states()}, {lost} bundles are called lost, and the download gave {bad}"


main(test, InS3())
