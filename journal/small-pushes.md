# Small pushes

The goal is 2,000 pushes a second that each have one small bundle. **It is missed.** Such a push is six commands, and commands are applied one at a time.

    go run ./bench/catalog load --dir DIR --repos 10
    go run ./bench/catalog run  --dir DIR --repos 10 --events census,small --steady 8s

That sends five real control nodes every command and job of 256 clients. The stagers and hosts are stand-ins and no gateway's queries are sent, so it gives the catalog's ceiling, and not the hub's rate.
Each figure is one run on an idle machine with 32 AMD EPYC threads, on tmpfs.

| Change, by itself | Pushes a second |
|---|---|
| None | 480 |
| Small commands that wait together are applied in one write | 572 |
| A stager's jobs share the commands that open and record attempts | 562 |
| Commands are gathered until the next commit, and proposed together | 480 |
| All three | 636 |

## Wrong guesses

- We expected Raft's messages and writes to be the cost. The loop that applies commands was busy all the time, and nine tenths of that was the commands themselves.
  Gathering proposals is in the commit "Propose waiting commands together, and apply small ones in one write", and was removed.
- Point reads took 44% of the loop, most of it in Pebble's memtables. The commit "Keep the rows of the latest commands in memory" put a map in front of them.
  On a busy machine their share was 32% without it and 37% with it, in single runs on different catalogs. That shows no gain, and a stale row would part the replicas, so it was removed. It was never timed on an idle machine.

## Rows in memory, again

The map came back, together with writing only a command's last version of each row, since packs and cleanup write their carriers' rows again and again.
These runs had all five nodes on four cores of a very busy machine, so only CPU time says anything. The goal needs 0.5 ms.

| The loop's CPU for each push, by run | Before | With the map, those writes and reading ahead |
|---|---|---|
| 256 clients | 1.9 ms | 1.4 ms |
| 32 clients | 2.8 and 3.3 ms | 2.8 and 3.3 ms |

So small pushes gain a quarter at best, and perhaps nothing. Point reads are still a quarter to a third of the loop. The three changes were not timed apart.

Against stale rows, every command in package interleave also runs on a replica that has the map, and both must answer and write the same bytes.
`TestRecentRowsChangeNoResult` adds commands that fail halfway, skipped ones and replaced states. The machine in the tests of consensus fails if its state changes and it is not told.
Once, 13,793 entries of versions 1 to 5 were replayed on `d8ac3a65`, with random allowances. Every reply and state was the same.

## Should small bundles share a pack?

Not for this goal. On a real cluster on a very busy machine, a push of 2 kB took 22 ms of the leader's CPU, 13 of a gateway's, 21 of the stagers' and 33 of the hosts'.
A pack would save most of the hosts' part and some of the stagers', but those grow with the cluster. Of the loop that binds, recording shards is 5%, the commit 32%, and recording the upload and the file 10% each.
From that we guessed that a pack would save the loop nothing. `--sharing 16` measures its best case, in which sixteen bundles are at hand at once and are staged as one pack.

| `--pushers 32`, two runs in turn on four busy cores | Each alone | Sixteen in a pack |
|---|---|---|
| The loop's CPU for each push | 2.8 and 3.3 ms | 2.2 and 2.3 ms |
| All the leader's CPU for each push | 10 and 15 ms | 6 and 6 ms |
| Shards for each push | 30 | 2 |

That saves the loop a quarter, and the goal needs two thirds. Each push would have to wait for fifteen others, and deleting one user's file would rewrite a pack with other users' bytes. So it is not built.
