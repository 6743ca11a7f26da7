# Control nodes built with two versions of Go diverged, and never healed

A tester, which is a model, deleted a missing path with a recent emoji while two of five control nodes were built with Go 1.27. One node then discarded its catalog every 10 s,
the other was never mended, and losing two more disks at a discard needed `--accept-loss`.

## Why they differed

Refusals are stored, and `%q` escapes by the toolchain's Unicode: 15 in Go 1.26, 17 in 1.27.

| Option | Verdict |
|---|---|
| Leave refusals out of the comparison | The audit trail quotes too, and case folding chooses keys |
| `%+q` and ASCII case from version 6 | Versions 1 to 5 would still split, and users' paths would become unreadable |
| Keep Unicode 15's tables in package `frozen` | Chosen. It is what the releases did, so it needs no version, and every stored name is still found |

`TestTheStateMachineDependsOnNoToolchain` follows every reference from the catalog's packages, and allows only listed libraries. Beside quoting and case it found go-humanize in the quotas' refusals,
a sort of backups with ties, and `url.Parse` in the audit trail, whose answer depends even on `GODEBUG`. A search by text had missed the last, and every `%.255q`.
The sort and the address change at version 6. The test cannot see arithmetic in floating point, or a local time zone in a stored time.

## Why they stayed so

An emptied node replayed the log, and came to the same words. Sending it a snapshot would end that, but its disk would still be empty for a while, which is one of the two that may be lost.
So it now gives up its seat, copies the state of a node that agrees with a quorum, and swaps that in atomically with the entries that follow it. See `consensus/mend.go`.
One node is ordered in each comparison: the leader if it differs, and otherwise one at random.

The order has a new route, so neither release can make the other discard its catalog. In the middle of an upgrade from version 5, a node that differs may therefore wait for its mending.

## Tests

`TestReplicasThatApplyAnEntryDifferentlyEndUpEqual`, `TestTwoDisksMayBeLostWhileAReplicaIsMended`, and those of package `frozen`, which compare every character with Go 1.26.
