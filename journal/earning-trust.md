# Hosts that lose shards

## Problem

Ten of 50 hosts deleted every shard 20 ms after taking it. After 16 inventories a new bundle still had 23 shards, its staged
copies were freed, and `status` said "can lose any 20". There were four causes.

- A loss that an inventory found was not held against the host. Only failed reads were, and it took three.
- Sickness ended two hours after the last bad piece. A sick host gets no shards, so it loses none, and always recovered.
- Only the leader's memory knew.
- With fewer than 30 other hosts, a sick one was used at once.

## Options

| Option | Verdict |
|---|---|
| Stay sick for longer each time, and nothing else | Every return is on no evidence, and costs the bundles placed until the next check. |
| Stop counting a sick host's shards | One rotten shard would rebuild 9 TB, and 21 such hosts would make files count as lost. |
| Try the host with real shards, and keep the staged copies meanwhile | At 2 TB/h, five minutes of that is 170 GB of bundles, and a trial lasts hours. |
| **Try it with test pieces that belong to no bundle** | Chosen. A host that keeps nothing never gets another shard, and no bundle pays for finding out. |

There is one rule: any loss opens a trial. A wiped disk is no exception, since a host could otherwise restart to explain each
loss. So the first trial must be cheap. An honest host in a fleet of exactly 30 holds up placement and repair for five minutes.

The trial is in the node's row, so the catalog itself refuses a shard from a host that has not passed its first check. A stager's
roster is up to a second old, and would otherwise free staged copies on that host's word.

The lengths are judgements. They grow fourfold so that a host which keeps shards for four hours, or a minute under `granary up`, is let back in once and no more.
Losses from before a trial do not lengthen it, since one dead disk is found a piece at a time.

## What went wrong on the way

- I first kept the roster's way of shunning a host, which is to call it down. Backups ask only hosts that are up what they hold, so a wiped host's
  part of a backup would have gone unmended for the whole trial. The roster now has a flag of its own. Until version 3 the old way stays, for old stagers.
- After a restore, most hosts lack shards that the lost catalog told them to delete. The first inventory after a gap therefore blames nobody for older pieces.
  That at first excused missing test pieces too, and such a trial would never have ended.
- A failure domain whose hosts were all shut out left 30 hosts that the domain cap did not let take 30 shards. Such hosts no longer count towards the cap.

## The harness

A host that dropped writes excused one shard of every generation, so eight of them hid the loss of eight shards anywhere. It now excuses
nothing, because the read-back always shows it. A host that deletes shards after 250 ms excuses exactly those files. In its trial the
harness runs an inventory, ends the excuses of each host that this must have shown, and restarts those hosts and the leader. The
second release failed that 2 s later in both of two runs, with no copy and 26 or 29 shards.

My first version of that trial ended once no such host was `up`. After four storms every host was sick already, so it showed
nothing. It now waits until at least one has been shown.

## Not covered

- A host's first losses cannot be foreseen. The bundles placed until a spot check, a read or an inventory finds one are repaired afterwards.
- A host can tell test pieces from shards, by their size and sender. One that keeps only those returns after each trial, at most every three weeks in the end.
- With fewer than 30 other hosts, one that keeps pieces for an hour is used however often it has failed. `status` says so.
- Before version 3, a host is sick for two hours after any loss, and a new leader forgets that.
