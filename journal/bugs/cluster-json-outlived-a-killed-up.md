# `cluster.json` outlived a killed `up`

A tester, which is a model, killed `granary up`. The file stayed, though the manual said that it exists only while uploads can succeed.

## Cause

A killed process removes nothing, and `granary sim` took the file as proof of a running cluster.

## Fix

The file still stays, and the manual says so. `granary sim` says that no cluster is running if the supervisor's port refuses it.
Trying the folder's lock was ruled out, because that could make an `up` that starts at the same moment fail.

## Cost

One more connection for each `granary sim`.

## Tests

`TestTheFileOfAKilledUpIsNoRunningCluster` in `internal/dev/up`.
