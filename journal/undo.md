# Undo and the audit trail

## Keeping what can be undone

A deleted file must stay for the grace, and its space must still come back two passes after the deletion.

| Option | Problem | |
|---|---|---|
| Hold references for the grace, then release | Retiring starts only then, so space takes two graces and a third pass | Not built |
| Hold references, and delete at once when they end | An upload that has just built on the bundle gets no grace. A squash frees no quota, and its commits stay readable by id | Not built |
| Release at once, and undo whatever happens to be left | A clock decides whether an undo is whole | Not built |
| Release at once, and let no sweep delete what was retired after the oldest open window | Commits and trees need a copy, and an undo takes steps in proportion to what it restores | Built |

The rule costs a sweep one row a step. One window holds up every later deletion in the hub, which loses nothing while all have one grace.
Objects come back bottom up, because copying top down, as a duplicate does, would let a commit be found by id before its tree exists.

Backups do not keep the files that could be undone when they were taken. That would hold a deleted file for two graces. So a restored catalog
refuses to undo a change that is older than the grace, whose bytes the lost one may have deleted.

That check alone was wrong: the next backup records the new grace, so a longer `--gc-grace` offered the undo again. Remembering the grace at the restore would not do either,
since the lost commands may have had a shorter one that no backup saw. So an undo of a change from before any gap now needs readable bundles, and the leader asks the hosts first, as it does for a commit.

## An undo at the end of the grace

A pass could close the window between two steps, which left part of a purge undone. Starting the grace again would let any admin hold up the hub's
cleanup for another week with each attempt. So each step holds the window for a minute, and all holds end a day after the grace.

## Protected branches and purging

Guarding only a branch's head lets any writer commit a deletion and then purge. So a protected branch keeps its whole history,
and retention frees nothing on it.

## Bounding the trail

One ring for everybody lets a flood erase all evidence, and a limit by age bounds nothing. Each user has two rings, so that a
training job's commits do not push out its deletions. A user can still push out their own entries, with 100,000 more of the same kind.
