# `up` added a removed host again

A tester, which is a model, drained and removed a host, and restarted `granary up`. The host was back in the cluster.

## Cause

`up` added every host of its layout that the catalog lacked, and could not tell a new one from a removed one.

## Fix

The layout notes which hosts the catalog has had. `up` adds only the others, and does not wait for a host that the catalog lacks.

## Cost

After a restore, a host that was added since the backup needs `granary host add`, as in a deployment.
A host that was removed under an earlier release comes back once more.

## Tests

`TestARemovedHostIsNotAddedAgain` in `internal/dev/up`.
