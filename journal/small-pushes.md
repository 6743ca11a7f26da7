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

## Should small bundles share a pack?

Not for this goal. On a real cluster on a very busy machine, a push of 2 kB took 22 ms of the leader's CPU, 13 of a gateway's, 21 of the stagers' and 33 of the hosts'.
A pack would save most of the hosts' part and some of the stagers', but those grow with the cluster. Of the loop that binds, recording shards is 5%, the commit 32%, and recording the upload and the file 10% each.
A member's row and its references would cost about as much as the 5% that they replace. This was judged from the profile, and not built.
