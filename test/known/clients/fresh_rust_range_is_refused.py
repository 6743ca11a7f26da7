"""The Rust client must be able to read a range of a file that nobody replaces while it runs.

The file is a regular one, and was replaced before the read. Our Rust program cannot ask for a range, so this sends the two requests
of download_file_to_bytes().range(10..20) itself. With --control the file was not replaced."""

from http.client import IncompleteRead

from rig import CONTROL, Cluster, main

PUT = "api.create_repo('m', exist_ok=True); api.upload_file(path_or_fileobj=sys.argv[1].encode() * 99, path_in_repo='a.txt', repo_id='admin/m')"


def test():
    with Cluster() as c:
        for letter in "b" if CONTROL else "ab":
            c.python(PUT, letter, check=True)
        url, crate = "/admin/m/resolve/main/a.txt", {"User-Agent": "hf-hub/1.0.0"}
        c.http(url, "HEAD", **crate)
        try:
            got = c.http(url, Range="bytes=10-19", **crate)
        except IncompleteRead as e:  # which is how the hub refuses this client
            got = e.partial
        return got == (206, b"b" * 10), f"a read that began after the last commit got {got}"


main(test)
