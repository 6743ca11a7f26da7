# A returning host counted only after its strays had been settled

A tester, which is a model, killed five hosts, let their shards be rebuilt elsewhere, and started them again. They stayed `verifying` far longer than after a short absence.

## Cause

An inventory settled the strays of each window before it went on to the next, and recorded the host as verified only at the end.
Every shard of such a host is a stray, and each takes calls to about 30 other hosts.

## Fix

The inventory of a host that does not count yet only marks what it lacks and notes its orphans. The host then counts. If it has strays, it is compared again, as any verified host is.
The rules for deleting a stray are the same. Keeping the doubts of all windows for the end was ruled out, because a million of them would have to be remembered or dropped.

## Cost

A host that restarts with strays is compared twice. `gc` and `fsck` still spend time on the strays that are left.

## Tests

`TestAReturningHostCountsBeforeItsStraysAreSettled` in `internal/control/upkeep/verify`.
With the tester's script, the hosts count as soon after a long absence as after a short one.
