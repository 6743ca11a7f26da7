# Retention, space and quotas

## What "last N" counts

| Option | Fails when | |
|---|---|---|
| Commits | README commits push checkpoints out, and the stock client splits an upload of over 250 files | Not built |
| Versions of each path | Each checkpoint has its own folder, so every path has one version for ever | Not built |
| The same, ignoring all digits in folder names | `rank_0/` and `rank_1/` become versions of each other, and a kept checkpoint loses shards | Not built |
| Commits that are close in time, or by their message | A script uploads each shard by itself, or pushes faster than the gap | Not built |
| Runs of commits that replace or delete nothing that they added | Uploads that change different files are taken for one, which only keeps more | Built |

Going back from the head and making each run as long as possible, N runs cover at least N uploads. A deletion ends a run as a
replacement does, so folders with any names work. A trainer that keeps a window of three folders would make one run of three uploads, so
a commit that deletes one step's file and adds another's also counts as replacing. Ignoring step numbers in every addition lost data: three
uploads of 900 `samples/step_N.png` each took 16 commits, each counted as a push, and `--last 3` kept only the last upload's weights.

A run that only deletes does not count. The client sends its deletions first, and with `--last 1` a pass in between would take the only checkpoint.

## Deciding it in the catalog's order

The leader plans on a snapshot, and `Expire` confirms as [a purge](purges-and-tags.md) does. Scripting the races showed two
events that the purge's check did not notice: reopening a pull request, and opening one on an earlier commit. Both now make a check stale.
A file that is committed again is passed over, so a busy run cannot starve its own retention.

A large file may have the bytes of a regular one, and git cannot clone a history that lacks a regular file. Retention reads every page for those.
A purge must answer at once, so it goes by a mark on the large file. The mark stays until no commit has either file, and the first release set none.

## Counting what a deletion frees

The leader counts on a snapshot, outside the log, and only when someone asks. If that takes over 3 s, callers get the last count, and the next
begins no sooner than ten times that long after. Of a shared bundle it counts the chunks that compaction would take, at the bundle's mean chunk size.

## What a quota limits

Stored bytes are the real cost, but an owner's share of them changes when a stranger deletes a fork, and is not known at a commit.
Logical bytes are known there, exactly. Only owners with a quota have a running total, which setting the quota counts in steps. So
an upgrade has nothing to migrate.

The commit's own step decides, so concurrent uploads cannot pass the quota. Preupload, the LFS batch and the Xet write token check it too, to spare the bytes.
Preupload gives sizes and no hashes. Not counting a file whose path already has that size would let every next checkpoint
be sent whole before its commit is refused. So all are counted, and an unchanged folder can be refused near the quota.

## Telling a Xet client why

It prints no server's message. A removed file is therefore listed without its Xet hash, and the client falls back to HTTP, where it gets the 410.
Refusing the listing or the HEAD would make it return an older copy.
