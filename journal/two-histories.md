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

## A backup of the other history

Control disks from before a compaction were started after the hub had been off for 8 days. The first backup then deleted the only one with the key
of the compacted bundle. `Backups.Held` was meant to prevent that, but it is set only once the backup has been read, and cleared by any pass
that comes before the inventories. A search that missed the backup, because the hosts with its index were late, condemned it and its shards outright.

| Option | Verdict |
|---|---|
| Count an adopted backup's age from its adoption | Moves the loss by a week. Hosts can be later than that, and the lost commits' own files still go unasked. |
| Hold it until every host has been searched and no bundle is lost | One dead host holds it for ever, and hosts that the lost commands added are not known at all. |
| Spare a host's pieces until that host has listed its backups | A host can have the shards and lack the index. |
| **Keep whatever bears a skipped number until the operator gives it up** | Built. It depends on no order, and stores one number. |

The price is a command, `granary control give-up`, without which a restore's leftovers stay. A power cut needs none: it leaves a gap, but nothing bears its numbers.
The backup that it interrupts has a number that the catalog issued, and expires as before. `Held` stays, because version 2 needs it, and it still guards a bundle that is lost after the command.

With the catalog's rule left out, 79 of 100 random orders of search, backup, cleanup and inventory lost or forgot the backup. With it none does.
Sparing pieces is the leader's decision, so it holds at any version. Expiry is a command's, so before version 3 the leader refuses a backup that would end such a one.

A plain restore reads the newest backup, and asks that catalog the same question about every other backup on the hosts. A field of ancestry in the index would
refuse minutes sooner, but the released backups have none.

Three things are not kept while the backup that needs them has not been found: staged copies, which would fill staging; the shards of a compaction that was
under way when the disks were copied, which look like those of any power cut; and bundles that this catalog had already retired and the lost commands used again.
