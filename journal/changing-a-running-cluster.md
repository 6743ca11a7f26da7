# Changing a running cluster

## Problem

The first release had no way to change what a command does. A follower panicked on an operation that it did not know,
a field that it did not know was dropped, and the wire form was whatever the Go types were called. We knew from reading
`Machine.Apply`, and the fixes that came next all needed to change commands.

## When new behaviour starts

| Option | Verdict |
|---|---|
| "Upgrade the control nodes first", as the manual said | Not enough: between the first and the fifth, two releases apply one log. |
| Each entry carries its sender's version, and is applied by those rules | Not built. A new gateway could then put an entry in the log that an old follower cannot apply. |
| **One version in the catalog, raised by a command** | Built. Old rules until that entry, new rules after it, on every replica. |

The leader raises it by itself. A command for the operator would allow a way back for longer, but the fixes for lost data wait
behind the version, and a forgotten command would leave them off.

Every call states what its sender supports, in a header, so one check on the control nodes covers Raft messages, joins,
heartbeats and commands. The store and each copy of the state carry the version too. Otherwise five nodes that were all put back
to the old release would elect each other and rewrite rows without their new fields.

The first form refused every call of an old node. An old stager then never learnt who leads, and waited in silence. It may now ask
that, and is refused by the leader with a reason.

## Keeping the rule

Comments would not hold, so three things check it.

- A test lists every field of every command, query and row, and compares that with the released list.
- A row or result with a field of a later version panics when it is stored, on the new replica, where it would otherwise fork.
- `test/upgrade` runs both releases on one log under every kind of change, and compares the replicas afterwards.

## Comparing replicas

| Option | Verdict |
|---|---|
| A running hash of every write | Not built. It is cheap, but it cannot start on a released catalog, and misses a state that went wrong outside a write. |
| Hash the whole state at one index | Not built. That holds a snapshot for minutes at full size. |
| **Hash 16 MiB at one index, every 10 s, going round** | Built. A small catalog is compared whole each time. |

A replica that a quorum outvotes is treated as a damaged disk, one at a time. Without such a quorum nothing is discarded.

## An entry that fails everywhere

| Option | Verdict |
|---|---|
| Recover from the panic and refuse the command | Rejected. If the panic is one node's alone, that node forks, and may then lead without a commit that was acknowledged. |
| A flag on each node that names the entry | Rejected. Given to some nodes and not to others, it forks them. |
| **Stop applying, keep voting, and put the operator's order in the log** | Built. The leader takes the order only if every member answers and none has applied the entry. |

The replicas find the order by reading ahead of the entry at which they stopped. They then drop the log up to it. Otherwise an empty
node of a later release, without the bug, would replay the entry with success.
