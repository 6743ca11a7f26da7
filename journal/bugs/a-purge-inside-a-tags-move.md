# A purge inside a tag's move took its releases

The manual listed this as a limit, and a tester, which is a model, showed it. Between `tag delete` and `tag create`, a script purged the files that `list_lfs_files` gave to `main`.
All three releases went, and the tag could not be made again. If the tag stayed deleted for ten minutes, a squash or a retention pass did the same.

## Cause

The check of a purge listed only the refs that exist. A squash and a pass let a deleted tag go after ten minutes, so that space would come back after one grace.

## Fix

The first half of a move sends the same request as a deletion for good, so no shorter wait is safe for every job. A deleted tag now holds its commits against all three
until the first pass after the grace, which is also when its deletion can no longer be undone. `list_lfs_files` names it as their holder.

That alone would keep a leaked file readable for a week, and leave an owner at the quota no way to make room. No request of the stock client can say that a tag is gone for good,
so `granary forget-tags` does, and the purge's 409 names it.

| Also considered | Problem |
|---|---|
| Let go at once, and have making the tag again restore its commits | It would bring back a leaked file that was purged on purpose |
| Take a second deletion of the tag as the sign | A client that lost the first answer sends one |
| Let go when the deletion's undo is forgotten | An undo with `--as` forgets it early, and the end of the grace would cost one more pass |

A pass used to read all the hub's deleted tags in each step. With a week's worth that could pass the budget, so it now keeps its place between steps.

## Cost

What only a deleted tag holds counts towards the quota for a grace more, and leaves the hosts a grace later, unless somebody forgets the tag.
A script that deletes a tag and then purges its files gets a 409 until it also runs `forget-tags`. During an upgrade, that command waits for version 5.

## Tests

`TestOtherRefsProtectAFileFromAPurge` and `TestATagIsFoundAmongManyRefsAndPages` in `internal/gateway/purge`, `TestWhatATagHolds` in `retention`, `deletedtags_test.go` in `trash`,
`TestADeletedTagHoldsItsCommitsForTheGrace` in `cleanup`, and `TestASquashAndAPurgeLeaveWhatARollbackNeeds` in `test/e2e`.
Those that demanded the old behaviour now demand the refusal first, and then the same freeing after `forget-tags`.
