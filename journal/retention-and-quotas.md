# Retention, space and quotas

## What "last N" counts

The rules in this section still lost checkpoints, and [have been replaced](bugs/retention-took-the-last-whole-checkpoint.md).

The first rule counted pushes: runs of commits that replace nothing that they added, helped by step numbers in paths and a wait of an hour.
That is right only if every upload finishes and only checkpoints are large. Two uploads that died, two renames or three updates of a log
each pushed whole checkpoints out, and the wait made a dry run leave out what went an hour later.

`test/trainer` now makes up jobs, and knows which commits are whole. They overwrite in place or rotate step folders, rank folders or numbered names; split uploads;
die after any commit; and have optimizer state, frozen shards, logs, samples, renames, resharding and reverts. Each rule below met the same 1,000 jobs of 30 uploads,
with N from 1 to 3 and a pass after every commit. *Kept* is the bytes left at the end, over those of the head and the last N whole checkpoints.

| Rule | Jobs that lost one of their last N | Kept: median | 90th percentile |
|---|---|---|---|
| The last N commits that add large files | 585 | 1.0 | 1.5 |
| The last N pushes (the first rule, without its wait) | 537 | 1.0 | 2.0 |
| The last N versions of each path | 256 | 9.2 | 18.0 |
| A commit stays until each of its paths has been overwritten N times | 60 | 10.0 | 22.8 |
| A push stays until each of its files has been replaced N times, also at new paths | 0 | 1.9 | 5.5 |

Versions of each path keep the right files of the wrong checkpoints: after a crash loop the last shard is old, and the first ones new. Both rules by path never free a step folder.
The last rule rests on one fact: an upload that dies never sends the last file, so what replaces all of a whole checkpoint is whole.
It reads only history, so it covers what earlier releases recorded, and applies as soon as a new node leads.

The generator found what the first draft missed, in 16 of 400 jobs, then 5 of 3,000, then 1 of the 1,000 above, so its zero is after that last fix. Each is now a condition in `lastpushes.go`:

- A new log or sample stood in for the tiny last file that a dying upload never sent. Small files must now have the same name up to the first digit.
- Half of a resharded checkpoint outweighed the one shard that the last whole upload had changed. After a deletion, the branch must have grown back to its size.
- A dying upload in the old shards and one in the new made a whole between them. A path that the job overwrites, and still has, can only be overwritten.

Some histories have two readings, and the rule takes the one that keeps more:

- A frozen shard is a shard that a crash loop never reaches, so the first checkpoint stays. Ignoring small frozen files would free it in the common case of a tokenizer,
  but would lose a first checkpoint whose job then always dies before its last small file.
- A window of three step folders is a script that swaps three ranks one commit at a time, so three uploads count as one push. The first rule told them apart by the word `step`, and kept less.
- After `a b a b`, the state after the second `a` is whole if the job sends `b` first. It stays, unless the next commit's summary ends in `(part 2)`, as the stock client's does.
  That mark only drops a revision within a push, since a person may number whole checkpoints in the same way.

### Dying uploads that look whole

An independent check still lost checkpoints: to ranks that died in turn, to a job that gained a rank and then never reached it, and to one that
died before its index, which is a regular file. A review lost more with 3,000 seeds, and by shuffling the uploads of jobs that never die.
`DrawDeceptive` makes all four kinds, and flat windows with crashes too. Again there were 1,000 jobs of each draw, with 30 uploads.

| Rule | Ordinary jobs: lost | Kept: median, 90th percentile | Deceptive jobs: lost | Kept |
|---|---|---|---|---|
| The last rule above | 0 | 2.0, 5.5 | 350, before shuffles were added | 2.5, 6.7 |
| The same, and a part of an earlier upload does not count against it (built) | 0 | 2.7, 7.4 | 0 | 4.0, 8.0 |

- **A lesser push does not count,** against the greater one or, while that stays, against any before it. This covers the added rank.
- **History is read twice:** as runs of commits, and as single commits with their numbered parts. In the second reading each dying rank is a lesser push.
  We did not build "keep the last N commits that replaced all weights at once": no commit does that beside a second job, and it does not help a flat window.
  Pieces of one step's folder are left out of this reading. With them, an unevenly split job kept 8 checkpoints for `--last 2`.
- **Regular files belong to the only push that has used their folder.** "The push that created the folder" would let a `run/config.json` above the steps pin the first of them.
- **A tiny file that is sent before its weights** was taken for a log of the upload before. The next run now waits for it too. That lost 4 of 1,200 shuffled jobs that never died, and then none of 1,500.

The price is paid by jobs whose whole uploads are lesser ones. These are the versions left of 50 uploads that each change 5% of the tensors, as the median of 9 seeds:

| Tensors | Files | `--last 1`: before | after | `--last 3`: before | after |
|---|---|---|---|---|---|
| 320 | 4 | 1 | 1 | 3 | 3 |
| 320 | 16 | 4 | 5 | 7 | 9 |
| 64 | 4 | 3 | 6 | 6 | 20 |
| 64 | 16 | 13 | 15 | 29 | 33 |

An adapter of 2% of its frozen base is taken for a log until five of them have been replaced, so those stay. The later ones go as usual.

These pairs of histories are the same commit for commit. Keeping the first of each would keep every checkpoint of the second, so the generator leaves them out:

| A job that loses a checkpoint | A healthy job |
|---|---|
| Commits `a` and `b` separately, and then dies after `a`, after `b`, and so on | Commits `a` and `b` separately |
| Does the same with `a_1`, `b_1`, then `a_2`, `a_3`, in one folder | Keeps a window of one-file checkpoints there |
| Gains rank `c`, and dies after `a b` before it has ever sent `c` | Has two ranks |
| Overwrites its weights, and dies before the commit of a regular file | Overwrites its weights, and stops editing that file |

## Moving a repository

A default is set after a dry run of the owner's repositories, which a later arrival was not in. Refusing the move would break `move_repo`. Always making the old rule the repository's own,
as a hand-over does, would exempt it from defaults set later. So that happens only when the new default differs. The old owner's protections of branches come along while a rule applies,
because they were what kept that history.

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
