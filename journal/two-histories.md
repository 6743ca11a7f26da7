# Two histories with one key

## Problem

An independent check lost data in five ways. In each, a catalog acted on pieces or disks that another history had written.

## A restored log beside intact ones

A restore raises the term by 2^36, so its log won every roll call. That jump also tells two histories apart, with no new field.

| Option | Verdict |
|---|---|
| Always wait for the operator | Not built. A forgotten spare folder would turn a power cut into an outage, with four current disks. |
| A command that picks a history | Not built. Emptying a folder already says it, and keeps no state. |
| **A history on a quorum of disks goes on; anything else waits** | Built. An unused restore counts as an absent node, so its folder is untouched. |

A restore that has been used may hold commits, so four older disks do not outvote it: that waits. The seeded model now also
puts restored folders under nodes, and catches the old rule.

## Pieces that lost commands deleted

| Option | Verdict |
|---|---|
| Doubt every node after every roll call | Rejected. After a power cut, pushes would stage whole checkpoints again. |
| Ask three holders | Rejected. Hosts that were down during the deletion still have their shards. |
| Refuse in the catalog until a row says "confirmed" | Not built. It needs a table, a new refusal and new gateways. |
| **The leader asks every unlisted holder before it proposes** | Built. It has no stored state, and serves old gateways and version 1. |

One listing answers for a run of generations, so a commit costs about one call for each host. This was not timed at size.

## Founding again

Random numbers would have to be near 2^62 to make a clash with a gap unlikely, which JSON readers round. So a catalog that
reaches version 2 empty starts at 2^24 for each second since 2026, which stays below 2^53 until 2043. Gaps add 2^20 a second,
and a restore 2^37, which the clock makes up in about two hours. If an earlier catalog is ahead all the same, its numbers are
above the new counter, and nothing condemns them until a gap passes them.

What lies below is spared by `Node.Unexplained`. Treating it as an ordinary gap would have adopted the old backups, and let them expire in a week.

## Losses at version 1

| Option | Verdict |
|---|---|
| A file in each control node's folder | Not built. It is lost with the disks, which is the case at hand. |
| At the rise, call every earlier number a gap | Rejected. It revives condemned pieces. |
| **An open upload with an impossible owner marks the gap** | Built. Both releases store it alike, and the rise turns it into a gap. |

Adoption waits for the rise. At version 1 a piece can be listed only under a new attempt, so a rescue writes a lost bundle again meanwhile.

A generation that goes at version 1 leaves no row. So the sweep spares every stray shard of a generation that is gone, until the
backups from before the rise have expired. Cleanup still deletes what it condemns, unless a backup is older than the grace.
