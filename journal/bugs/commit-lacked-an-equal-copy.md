# A commit lacked a copy whose target had been equal

An independent tester, which is a model, copied a base and an adapter to `best/`, which had that base. A colleague replaced it just before the commit, which succeeded with the colleague's base.

## Cause

The client drops a copy whose target is equal when it looks. For uploads the hub prevents that by giving no id in the preupload, but a lookup must have one.

## Fix

The gateway compares the process's last two lookups place by place, as the client does. A commit that follows directly and writes every target that differed is that copy, and gets a 412 if another target has changed since.
It names the head that was checked as its parent, so nothing lands in between. I did not put the copy back: the two lookups may have been no copy, and the commit would then undo somebody's change.

## What my first fix broke

A second tester, also a model, found three wrong 412s. I had matched by content at any path, so deleting an unrelated equal file refused a copy. Any two lookups of one file passed for a copy.
And on a busy branch the commit lost its parent eight times, and gave up. Its fourth try now names none.

## Left

That fourth try can still miss a change between its check and its commit. Closing that needs the check inside the catalog's command. A commit whose copies were all equal shows no sign of being a copy.

Clients 1.32 and 0.36 also drop such a copy if the commit itself deletes the target. A program that finds two files equal and deletes the first sends the same requests, and no rerun would clear a refusal of that.
`test/known/clients/old_client_drops_a_copy_into_a_deleted_folder.py` shows it. Over 200 copies do not fit in the cookie, and are not checked.

## Cost

Up to two cookies after a lookup, with 12 bytes in all for each path.

## Test

`TestACommitDoesNotLackACopyThatWasEqual`, `TestLookupsThatAreNoCopyRefuseNoCommit` and `TestACopyWithAnEqualTargetLandsOnABusyBranch` in `internal/gateway/pinning`.
