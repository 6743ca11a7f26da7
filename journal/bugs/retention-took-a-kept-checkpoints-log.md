# Retention took the log of a checkpoint that it kept, so that commit could not be downloaded

**Found by** `make soak`, on the cluster with seed 722550.

**How it showed.** Under `--last 3`, four downloads of one of the last three checkpoints, by commit id, got a 410 for `runs/events.out.tfevents.0`. Its weights were all there.

**Cause.** The checkpoint's last commit had only a shard that never changes, so it brought no new large file. Nor did the next commit, which had the log and a regular file.
A run of such commits is one upload, and only the tree at its end was kept.

**Wrong guess.** Played back against the catalog alone, the job's commits lost nothing, which pointed to a race. But the storms add a regular file to each commit. With that, it failed every time.

**First fix.** A kept upload also kept its tree after each commit that wrote a large file but no new one. A tester, which is a model, then showed two more cases with the stock client:
a checkpoint that ends with a regular file, and one whose next commit copies the weights beside a newer log, which looks like Trainer's second commit.

**Fix.** The hub cannot know which commit the job calls its checkpoint. So a kept upload keeps every tree from its last new large file until the next upload, and every log that its earlier commits had.
That replaces the first fix. What counts as a checkpoint has not changed.

To keep the earlier commits' whole trees too would keep N + 1 checkpoints of every upload in parts, since a first part still has the rest of the checkpoint before.

**Tests.** `TestACheckpointThatStaysDownloadsWhole` and `TestACheckpointThatEndsWithAFrozenShardKeepsItsLog`.

## Cost

Every version of a log stays for as long as the upload before it does. A job that copies its weights to `best/` in a commit of its own keeps one more version of them.
