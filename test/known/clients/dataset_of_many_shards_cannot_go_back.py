"""datasets.push_to_hub of version A, then B, then A again, each from a new process, with over 50 shards. No fault.
--control pushes a third version instead of A. Arguments: the shards (60) and num_proc (1; with 2 it depends on which worker ends first; 0 for none)."""

import sys

from rig import CONTROL, Cluster, main

PUSH = """
    import datasets
    if __name__ == '__main__':
        n = int(sys.argv[3])
        datasets.Dataset.from_dict({'t': [f'{sys.argv[2]} {i}' for i in range(n)]}).push_to_hub(sys.argv[1], num_shards=n, num_proc=int(sys.argv[4]) or None)
"""


def scenario(c, shards=60, procs=1):
    repo = f"admin/d{shards}-{procs}"
    push = lambda v, **k: c.python(PUSH, repo, v, str(shards), str(procs), release="ml", timeout=400, HF_DATASETS_DISABLE_PROGRESS_BARS="1", **k)
    push("A", check=True), push("B", check=True)
    runs = [push("C" if CONTROL else "A")]
    if runs[0].returncode:
        runs.append(push("A"))
    return (
        runs[0].returncode == 0,
        f"{shards} shards, num_proc {procs}: the third push and its rerun exited {[r.returncode for r in runs]}: {runs[-1].stderr.strip()[-330:]}",
    )


def test():
    with Cluster() as c:
        return scenario(c, *[int(a) for a in sys.argv[1:] if a.isdigit()])


if __name__ == "__main__":
    main(test)
