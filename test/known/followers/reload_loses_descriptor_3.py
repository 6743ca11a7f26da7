"""`--exec` does not inherit the pull's descriptor 3, on which a supervisor such as s6 expects word that a service is ready.
With --control the descriptor is 4."""

from rig import CONTROL, LEAST, Cluster, main


def test(c):
    repo, n = c.api().create_repo("admin/m").repo_id, 4 if CONTROL else 3
    c.commit(repo, {"config.json": b"{}"})
    r = c.run(["sh", "-c", f"{c.binary} pull {repo} --no-peers --exec 'echo ready >&{n}' {n}>ready"], check=False)
    return r.returncode == 0, f"the pull exited {r.returncode}: {r.out[-120:]}"


main(test, Cluster(*LEAST))
