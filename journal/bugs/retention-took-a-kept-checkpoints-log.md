# Retention took the log of a checkpoint that it kept, so that commit could not be downloaded

**Found by** `make soak`, on the cluster with seed 722550.

**How it showed.** Under `--last 3`, four downloads of one of the last three checkpoints, by commit id, got a 410 for `runs/events.out.tfevents.0`. Its weights were all there.

**Cause.** The checkpoint's last commit had only a shard that never changes, so it brought no new large file. Nor did the next commit, which had the log and a regular file.
A run of such commits is one upload, and only the tree at its end was kept.

**Wrong guess.** Played back against the catalog alone, the job's commits lost nothing, which pointed to a race. But the storms add a regular file to each commit. With that, it failed every time.

**Fix.** An upload that is kept also keeps its tree after each commit that wrote a large file but no new one. What counts as a checkpoint has not changed, so the rule can only keep more.

**Left.** A tester, which is a model, showed the bug and the fix with the stock client, and two cases that stay open. If a checkpoint's last commit has only regular files, and the next has a log beside another regular file,
the earlier log still goes. So it does if the next commit copies the weights and has a newer log, which looks like Trainer's second commit. `test/known/leads/retention_takes_a_log_*.py` show them.
No fix was tried. To keep the tree of every commit could keep every version of a log for good.

**Tests.** `TestACheckpointThatEndsWithAFrozenShardKeepsItsLog` fails without it. The soak's job then lost nothing when played back, nor did 2,500 other made-up jobs, checked for every file of their last checkpoints' commits.

## Cost

One more version of a log stays for each commit that copies a large file, for as long as its upload does. If an upload's first part has only an unchanged shard, one more version of the weights stays.
