# Keeping top-ups out of a step's way

## Problem

At full size, two commits of fourteen took 1.8 and 3.9 s in place of 0.4. Each had about 100 top-ups, which is one host's twentieth of 2,120 bases. The second was in the step with the dead stager, and was most of that step's 1.8 times.

We guessed that with a restart every 1.5 s, some base nearly always lacks a shard. The leader's metrics say otherwise: of about 25 restarts between two steps, it took one for an outage in each of those two steps, and none in the calm step whose samples were kept.
It probes each of 600 hosts every 1.8 s, and a restart takes a small part of that. But by the code, a host that it did catch **stayed down until its next probe, 1.8 s later.** A commit in that time gave up all the host's shards, long after it was back.

## What the promise needs

At the commit, a bundle that the push has sent must be readable after losing any 20 hosts and any two stagers, **besides the nodes that the leader knows to be down.** A patch is readable only if all its carriers are: its pack, the packs of its chain, and its base.
So each of those needs, on nodes that are up, one of these:

- three synced copies, or
- 30 different shards, each on a host or synced on three stagers.

There is no slack in either. With one host down, 20 more leave nine shards. Two whole copies on the holders add nothing, since two stagers may go. With those and 29 shards, the cheapest cure is one shard on a third stager, which is still a top-up.

| Option | Verdict |
|---|---|
| Judge a step's older carriers as reused bytes, for which an absent host is one of the 20 | No wait ever, but a weaker promise than `hf upload` of the same file has |
| Count the holders' copies, and add a third | Three times the checkpoint in staging that can never give way. The full layout has exactly that in all |
| A 31st and 32nd shard for live bases | Real slack, for a new format, and new rules for repair and audits. Not built |
| Begin when a file's bases are first known | A stager already begins as each bundle arrives. Both hosts went down later than that |
| **Notice a return at once, and wait a second for it** | Chosen |
| **Top up between steps** | Chosen, for hosts that stay away |

## What changed

None of it touches a rule of the catalog, which still refuses the pack and the commit.

- **A host that refuses a connection is probed again** after a quarter of its outage so far, and so every tick at first. That adds about ten probes to an outage. A restart now counts for about as long as it takes.
- **The leader holds `DemandTopUps` for up to a second after such a refusal.** The command judges when it is applied, and does nothing if the host is back. The wait ends only once the catalog has the host's new start, since it may have an empty disk.
  A host that really dies during a step costs that step up to a second more than before.
- **Between steps,** once a host has been down for 2 s, each stager has the carriers of its last patches topped up, for runs that stepped in the last ten minutes.

**A worse case came to light by reading.** The last step's packs are often still staged. If one of their stagers had just died, the leader had nothing to top up, and would replace the copy only 15 s later. Every bundle on such a pack was refused, rebuilt by the gateway and staged plain.
With 20 stagers that is 3 in 20 of the packs that are still staged. The run at full size had rested long enough to miss it. The coding stager now stages such a carrier again itself.

## Tests

`TestAStepCanLoseTwentyHostsBesideThoseThatWentDownBeforeItsCommit` takes two hosts down between steps, and two between the pack and the commit, of which one returns empty. It then wipes 20 others and reads the step cold.
`TestAStepStaysAPatchWhenAStagerWithTheLastPackDies` failed before the change, with one bundle staged plain.
The first fails, with a file that cannot be read, on a build whose commit takes a sent bundle for a reused one. That bug was planted by hand, and is not among the storms'.
