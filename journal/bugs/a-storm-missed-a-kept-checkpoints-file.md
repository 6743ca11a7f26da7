# A storm missed a file of a checkpoint that was to be kept

**Open. The cause is not known, and it may be a loss.**

**Found by** `TestPromisesHoldUnderFaults`, once, at `8cef817a` on a slow machine, after 74 faults and 128,057 calls. Bits were flipping in the stagers at the time.

**How it showed.** In the repository of the made-up training job 23 of seed 1, under `retain --last N`, a download found `model-1-of-2.safetensors`, and its reconstruction then got
"404: the repository has no such file". That job renames its files and renames them back, sends an earlier version of that file again, and later deletes both shards and reshards.

**Tried.** We played jobs 0 to 44 against the rule alone, for N from 1 to 3 and with passes after random commits. It kept every checkpoint.

**Leads.** `files.GetFile` gives that answer if the file is not committed, if its Xet hash is not listed, or if one of its bundles has no generation.
The earlier version may have been purged, and then committed again while cleanup or compaction was taking its bundle. We do not know whether the sixth release has this too.
