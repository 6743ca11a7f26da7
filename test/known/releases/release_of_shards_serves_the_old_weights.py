"""A checkpoint in shards is pushed over one in a single file, and released. Neither command warns, `--wait` exits 0, and
transformers on the server loads the old model.safetensors.

--control pushes with `--delete '*'`."""

from rig import CONTROL, LEAST, Cluster, main
from rig.followers import follow, snapshot
from rig.ml import last_line, ml


def test(c):
    repo = "admin/chat"
    old, new = last_line(
        ml(
            c,
            """
        tiny(1).save_pretrained("old")
        tiny(2).save_pretrained("new", max_shard_size="300KB")
        print(answer("old"), answer("new"))""",
        )
    ).split()
    c.granary("push", repo, "old")
    c.granary("release", repo, "prod", "main")
    follow(c, repo)
    for command in ["push", repo, "new", *["--delete=*"] * CONTROL], ["release", repo, "prod", "main", "--wait"]:
        r = c.granary(*command, check=CONTROL)
        if r.returncode or "model.safetensors" in r.out:
            return "safetensors" in r.out, f"{command[0]} said: {r.out}"
    served = last_line(ml(c, "print(answer(sys.argv[1]))", snapshot(c, repo)))
    which = {old: "old", new: "new"}.get(served, "wrong")
    return served == new, f"release exited 0 with {last_line(r)!r}, and the server answers as the {which} model"


main(test, Cluster(*LEAST))
