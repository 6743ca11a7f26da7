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

The first design started a new catalog at 2^24 for each second since 2026. A restore put the old catalog hours ahead of that clock, and
a catalog restored later took the new one's numbers for its own lost commands, and deleted its backups and files.

| Option | Verdict |
|---|---|
| Start above the highest number on the hosts | Not built. Hosts are added after the founding, may be late and may lie. The old catalog's next gap would still cover the new one. |
| A random start below 2^62 | Not built. JSON readers would round the ids of tokens and backups. |
| **A random start below 2^53, which each backup's index records** | Built. A catalog condemns only numbers between its start and its counter. |

One gap takes at most about 2^40 numbers, so it covers another catalog's start with a chance of 2^-13 at worst, and 2^-17 for a restore in a young cluster. Nothing in a gap
is deleted before the hosts' backups have been read, and those show the overlap: the other catalog's numbers are then spared for good. Left to chance
are the pieces of a catalog that has no backup, and numbers that both really issue: 2 in 10^7 if each issues 10^9.

The clock still sizes a gap, so that the pieces of lost commands are usually swept. It wraps after 12 days, and the gap's end is random.
A gap can fall short, with a wrong clock or when the lost commands include two roll calls. So a piece above the counter is an orphan too, and a backup
above it makes the catalog leave another gap. The other pieces up there stay until a later gap passes them.

## Losses at version 1

| Option | Verdict |
|---|---|
| A file in each control node's folder | Not built. It is lost with the disks, which is the case at hand. |
| At the rise, call every earlier number a gap | Rejected. It revives condemned pieces. |
| **An open upload with an impossible owner marks the gap** | Built. Both releases store it alike, and the rise turns it into a gap. |

Adoption waits for the rise. At version 1 a piece can be listed only under a new attempt, so a rescue writes a lost bundle again meanwhile.

A generation that goes at version 1 leaves no row. So the sweep spares every stray shard of a generation that is gone, until the
backups from before the rise have expired. Cleanup still deletes what it condemns, unless a backup is older than the grace.
