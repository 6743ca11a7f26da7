# What a commit waits for in the catalog

At 27 million bundles the commit step's p99 was 128 ms during cleanup, and 95 to 295 ms after all five nodes had started. A catalog of 2.7 million showed the same.
The machine had a load average of 50 to 170 on 32 cores, so the evidence here is processor time. A temporary trace gave each command's time, and what each slow commit overlapped.

The commit's own step takes 2 to 4 ms. Everything else was waiting.

| It waited for | Change | Before | After |
|---|---|---|---|
| Cores, while `deleteAll` checked 810,000 shards one by one on half of them | One check for a generation | 157 s of CPU | 2.7 s |
| Other commands, 40% of whose time was reading nodes' rows | Rows are decoded once for all commands | A step of a preparation: 7.6 ms; a compaction's swap: 0.54 ms | 2.2 ms; 0.19 ms |
| A step that empties a deleted repository, or deletes files | An eighth of the work in a step | 71 ms at most, each | 30 and 19 ms |
| Recording another checkpoint, in one command | Commands of about 450 bundles | one, of 50 to 400 ms by the clock | five, each of up to 13 ms of CPU beside its reading ahead |
| Hundreds of compactions that ended together | 64 of the hub's own commands in the log at most | no bound | 64 times 0.2 ms |
| After a start, asking 600 hosts for its 66,000 pieces | The leader asks while the commit is being prepared | median commit: 170 ms | 39 to 47 ms |

## Choices

**Nodes' rows.** A cache in the state machine would need invalidating at each rollback and snapshot, and a mistake there would make replicas differ. Keeping rows under a digest of the
table needs none, and serves queries too. Reads are still charged as before.

**Asking the hosts** cannot be dropped: lost commands may have deleted those pieces. Asking when the files are recorded would only move the wait into the manifest.
A small commit has little preparation to hide it behind, so for the half minute that inventories take, it still waits for one round trip to the hosts.

## What failed

- Shortening every background step. `Tx.Spent` also limits some searches, so that would have changed what users may do.
- Reading ahead in a purge. No gain showed through the noise, and shorter steps bound the wait whatever the disk does.

## Wrong guess

We expected `deleteAll` to be the whole cause. It never holds the log, and the slowest commits overlapped other commands instead.
