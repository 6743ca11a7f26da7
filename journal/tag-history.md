# What a rollback needs

With `--last 2 --within 15s`, moving `prod` off an older release and running `gc` purged that release. The manual's rollback then deleted `prod` and could not make it again.
Writing the test showed two more ways to the same loss: a purge took the release, and after a squash the commit itself was released within a second of the tag's deletion.
`test/e2e/releases_test.go` has all three, and each of its tests failed on `47086b57`.

## Where the history lives

| Option | Problem | |
|---|---|---|
| Retention reads the audit trail | It needs no new table and covers old moves. But it cannot stop a squash, a user can push out their own entries, and no command can afford to search it | Only during the upgrade |
| A list of ids for each tag, which retention and purges read | A run that squashes after each push still loses every earlier release | Not built |
| The same list, whose entries are references | A tag also keeps the ancestors of two more commits through a squash | Built |

The list is in the order in which the tag left its commits, with no repeats, and is written by `SetRef` and `DropRef`, so no caller can forget it.
After a rollback its first entry is the release that was rolled back.

## Between deleting a tag and making it again

The hub cannot tell the first half of a move from a deletion for good.

| A deleted tag lets go | Problem | |
|---|---|---|
| At once | A pass, or the background release, can fall between the two commands | Not built |
| At once, and making it again restores its commits as an undo does | A writer would undo an admin's purge, in many steps, inside one request | Not built |
| When its deletion can no longer be undone | Space comes back after two graces, which [undo.md](undo.md) already rejected | Not built |
| At the first pass after a thousandth of the grace | A `gc` within ten minutes of the deletion frees nothing of the tag's | Built |

A share of the grace, and not a constant, keeps "two passes, one grace apart, free it" true for a hub whose grace is seconds.
A purge does not wait, because "delete the tag first" is how the manual says to release a file. One that falls inside a move can take an earlier release, but it names that file, and can be undone.

At first a squash did not wait either. But a job may squash after every push, and one squash inside a rollback took all three releases, so that the tag could not be made again.
An undo would have brought back only those that the branch or the tag had left within the grace. A squash now waits ten minutes too. That is a constant, because the command does not know the grace.

I first thought that no existing test would notice the wait. One import test deleted a tag and expected the next `gc` to purge. It now runs with a short grace.

From version 5 a deleted tag holds for the whole grace, also against a purge: see [the bug](bugs/a-purge-inside-a-tags-move.md).

## Moves before version 4

The trail has said where each tag was since version 2, so the rise to version 4 starts a walk back through it. Until that is done, retention keeps every commit that the trail names for a tag.
A leader of the last release knows none of this, and moves under version 1 left no record.

## The 410

Storing the undo's id with the removal would have been free to read, but would miss the purges of the last release, which are the ones that this fault caused. So the gateway searches the repository's open changes.
Doing that inside `FirstRemoved` made its cached answer depend on every repository, which a test caught. It is a query of its own, asked only for a file that is gone.

## What a squash reports

A squash that freed 19,000 files reported 7,260, because the leader's background steps freed the rest, and the gateway added up only its own. Keeping the background away would need a timeout for a gateway that dies.
So all steps add to one row, which the gateway's steps collect. Two squashes in one repository at once share that row, so each may report some of the other's files, or miss some.
