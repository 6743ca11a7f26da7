"""A commit lands between the Rust client's HEAD and its GET. The new bytes are filed under the old commit and hash, and
downloads by that commit id are wrong from then on, also Python's. The proxy only delays the GET. --control commits afterwards."""

from rig import CONTROL, Cluster, main
from rig_extras import proxy, rust


def test():
    with Cluster() as c:
        put = lambda text: c.python(
            "api.create_repo('admin/m', exist_ok=True); print(api.upload_file(repo_id='admin/m', path_in_repo='config.json', path_or_fileobj=sys.argv[1].encode()).oid)",
            text,
            check=True,
        ).stdout.strip()
        first, done = put('{"version": 1}'), []

        def before(method, path):
            if method == "GET" and "/resolve/" in path and not CONTROL and not done:
                done.append(put('{"version": 2}'))

        r = rust(c, "get", "admin/m", "config.json", home="shared", endpoint=proxy(c.endpoint, before))
        print("exit", r.returncode, r.stdout, r.stderr)
        done or put('{"version": 2}')
        got = [
            open(x.stdout.strip()).read()
            for x in (
                rust(c, "get", "admin/m", "config.json", first, home="shared"),
                c.python("print(hf_hub_download('admin/m', 'config.json', revision=sys.argv[1]))", first, home="shared", check=True),
            )
        ]
        return got == ['{"version": 1}'] * 2, f"by the id of version 1, Rust and Python get {got}"


main(test)
