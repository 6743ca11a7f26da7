# A commit lacked a copy whose target had been equal

An independent tester, which is a model, copied a base and an adapter to `best/`, which had that base. A colleague replaced it just before the commit, which succeeded with the colleague's base.

## Cause

The client drops a copy whose target is equal when it looks. For uploads the hub prevents that by giving no id in the preupload, but a lookup must have one.

## Fix

A cookie keeps the contents that the process's last two lookups both found. A commit that follows them directly gets a 412 if such a file has changed since. It names the head that was checked as its parent,
so nothing lands in between, and the gateway tries again if the branch has moved. I did not put the copy back: the two lookups may have been no copy, and the commit would then undo somebody's change.

## Left

Clients 1.32 and 0.36 also drop such a copy if the commit itself deletes the target. A program that finds two files equal and deletes the first sends the same requests, and no rerun would clear a refusal of that.
`test/known/clients/old_client_drops_a_copy_into_a_deleted_folder.py` shows it. Over 500 copies take several lookups, and are not checked.

## Cost

Up to two cookies of about 250 bytes after a lookup.

## Test

`TestACommitDoesNotLackACopyThatWasEqual` in `internal/gateway/pinning`.
