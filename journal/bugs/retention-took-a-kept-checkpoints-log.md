# Retention took the log of a checkpoint that it kept, so that commit could not be downloaded

**Found by** `make soak`, on the cluster with seed 722550.

**How it showed.** Under `--last 3`, four downloads of one of the last three checkpoints, by commit id, got a 410 for `runs/events.out.tfevents.0`. Its weights were all there.

**Cause.** The checkpoint's last commit had only a shard that never changes, so it brought no new large file. Nor did the next commit, which had the log and a regular file.
A run of such commits is one upload, and only the tree at its end was kept.

**Wrong guess.** Played back against the catalog alone, the job's commits lost nothing, which pointed to a race. But the storms add a regular file to each commit. With that, it failed every time.

**Fix.** An upload that is kept also keeps its tree after each commit that wrote a large file but no new one. What counts as a checkpoint has not changed, so the rule can only keep more.

**Left.** If a checkpoint's last commit has only regular files, and the next has a log beside another regular file, the earlier log can still go. To keep every such tree could keep every version of a log for good.

**Tests.** `TestACheckpointThatEndsWithAFrozenShardKeepsItsLog` fails without it. The soak's job then lost nothing when played back, nor did 2,500 other made-up jobs, checked for every file of their last checkpoints' commits.

## Cost

A few more versions of a log stay, for as long as their checkpoints do.
