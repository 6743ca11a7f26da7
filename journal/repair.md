# Handing out work, and telling lost from absent

## Stagers that are cut off from the hosts

The first rule was that a job moves when its stager stops polling, or fails. A test that cut four of five
stagers off from the hosts only had still not placed 16 MB when it was stopped after about three minutes.
Such a stager polls happily, a job there hangs until its time limit, and the queue remembered only the last
stager that a job had failed on.

| Option | Result |
|---|---|
| Give any late job to a second stager | Not built. When the whole fleet is slow, every job is late, and this doubles the load. |
| Each stager probes four hosts a second and says when none answers; it loses its jobs only if another stager does reach them | The same test passes in 7 to 16 s on a loaded machine, start-up included. |

## Delays

These are judgements, not measurements. Rebuilding one full host reads 90 TB: 15 hours at the default budget
of 1.8 GB/s for 600 hosts. A host that is away for less than an hour should not start that, and with 20
shards to spare the wait is cheap. A staged bundle has only 2 copies to spare and is small, so a stager gets 15 s.

The hub counts as cut off when more than two thirds of the hosts are silent. Half was the first thought, but
the promise is about losing 20 of 30, and between a half and two thirds repair still has something to work with.

With fewer than 30 usable hosts, each bundle gets a shard on every one of them and stays staged. Nothing more runs for it until another host appears.

## What a new leader knows

A run on separate machines destroyed 160 of 600 hosts, so that their packets vanished, and changed leader in between.
It showed three faults. On one machine a killed host refuses at once, which had hidden the first.

**Status spoke from assumptions.** For 5 to 10 s after an election it said "0 degraded" and "600 of 600 answer", with
6,000 bundles short of shards. It said the same 5 to 16 s after hosts vanished. The suspicion was that silent hosts held
up a round of probes, but there are no rounds: each probe runs alone. A host simply stayed `up` for the 10 s that its
probe may take, and a new leader began those 10 s again.

| Option | Verdict |
|---|---|
| Wait for the first probes | Status would hang for 10 s just when it is wanted. |
| Call a host down after 2 s | A slow host would lose its place as a target, and its bundles would show as degraded. |
| Show it as `unknown` after 2 s, and judge safety as if every such host were gone | Chosen. It changes no decision, and a few slow hosts do not take away the verdict. |

**Each election restarted the hour** after which a host is lost, so leaders that changed more often would never repair.
Storing "silent since" as a date was the obvious cure. But a hub that was off for a day would then give up every such
host that was slow to start, and a wrong clock would do the same. The catalog holds lengths of watched silence instead,
in one row. Being cut off still resets them. A leader that stalls now takes off only the stall; it used to start again.

**Repair yielded to users** with 16 to 18 shards left, since only 15 or fewer counted as urgent. One more failure domain
of 8 would leave those bundles with nothing to spare, or lost. The line is now 20, half the margin. That is a judgement,
and its cost to users was not measured.

These changes have tests on a simulated clock and a real catalog. The run on separate machines was not repeated for them.

## What changed along the way

- **Failure domains.** The cap loosens when a domain is lost, or repair could not finish. Nothing tightened the
  bundles again afterwards, so with two domains one outage would have left everything in one for good. Found
  by reading the rule. Shards beyond the cap now move, as if their host were draining.
- **Healing a lost file.** I had written that uploading the same bytes to any repository heals a lost bundle.
  The test passed once and then failed twice: the client does not always pack the same files into the same
  bundle. Uploading to the same repository replaces the file's recipe, and does heal it. The old bundle then
  stayed `lost` in `status` with no file behind it, so that count now covers only bundles that a commit uses.
- **Draining a dead host** waited out the whole hour, because a drain only copied.

## Does the simulation catch anything?

It found no bug in the catalog in its first 2,000 orders, so ten were planted, one at a time, and 3,000 orders
run on each. It caught all ten.

| Planted bug | Lowest seed that failed | Scripts |
|---|---|---|
| Staging freed at 29 shards | 2 | caught |
| Pieces of an open attempt condemned | 2 | caught |
| A closed attempt's result accepted | 400 | caught |
| A receipt from an earlier incarnation accepted | 107 | caught |
| Two shards on one host | 14 | caught |
| A restarted node counts before its inventory | 2 | caught |
| An inventory from an earlier life verifies a node | 341 | missed; a script was added |
| A piece restored across a restart | 1949 | caught |
| A commit on two copies | 0 | caught |
| A referenced bundle keeps its idle mark | (the catalog's own check panicked) | caught |

Four of them need more than the 100 orders that run under the race detector, so `make test` also runs 3,000 without it.
