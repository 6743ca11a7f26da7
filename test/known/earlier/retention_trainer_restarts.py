"""`retain --last 2` keeps nearly every checkpoint of a Trainer job that is preempted and resumed.
These are the commits of transformers 5.27 with hub_strategy="checkpoint": 6 jobs of 5 checkpoints. Each job has its own TensorBoard file and,
if its output_dir differs, its own training_args.bin. Both have about 5 kB, are "large" files, and are never replaced twice within a job."""

import json

from rig import Hub, verdict

JOB = r"""
R, own_args = sys.argv[1], sys.argv[2] == "1"; api.create_repo(R); rnd = lambda n: b"\0" + os.urandom(n)
def commit(f): api.create_commit(R, [CommitOperationAdd(p, b) for p, b in f.items()], commit_message="x")
tokenizer, args = rnd(50_000), rnd(5000)
for job in range(6):
    if own_args: args = rnd(5000)
    for step in range(5):
        both = {"model.safetensors": rnd(1_100_000), "training_args.bin": args, "tokenizer.json": tokenizer}
        commit({**both, f"runs/{job}/events.out.tfevents.{job}": rnd(5000 + step)})
        state = {"optimizer.pt": rnd(2_200_000), "scheduler.pt": rnd(1400), "trainer_state.json": b"%d %d" % (job, step)}
        commit({"last-checkpoint/" + p: b for p, b in {**both, **state}.items()})
"""
with Hub() as h:
    kept = {}
    for repo, own_args in ("admin/same-args", "0"), ("admin/own-args", "1"):
        h.py(JOB, repo, own_args)
        going = json.loads(h.g("retain", repo, "--last", "2", "--dry-run", "--json").stdout)["dry_run"]["listed"] or []
        kept[repo] = {n: 30 - sum(f["path"].endswith(n) for f in going) for n in ("model.safetensors", "optimizer.pt")}
# 8 is K x (N + 2) with K = 2, the loosest bound in docs/space.md.
verdict(all(n <= 8 for k in kept.values() for n in k.values()), f"of 30 versions, --last 2 keeps {kept}")
