# Spreading shards over providers

[The model of churn](years-of-churn.md) finds nearly all the risk in providers that vanish together. Yet placement chose hosts by speed alone, up to 8 shards in one domain.
With 15 domains, stopping 9 left 114 of 560 bundles unreadable, where two shards in each would have lost none. A base now carries some 50 versions, so such a loss also costs far more.

## Who enforces the even share

These were weighed on paper.

| Option | Why not |
|---|---|
| Tighten the catalog's cap to 30/D | With ten domains, one that is down or slow stops all placement |
| The same, plus one | Three domains that are down stop it. And the upgrade would move shards of nearly every bundle, for weeks in which no compaction runs |
| Always take the domain with the fewest shards | A host with no domain would get a shard of every bundle, and every repair |
| The stager keeps to the even share, and passes it only to avoid waiting | Chosen. It changes no command, so it needs no new version |

A domain gets more than its share if the best host within the shares has failed, or is expected to take three times as long as the best host beyond them.
A late shard's spare stays in its domain. Once two hosts of a domain are late and none has finished, the spares leave it, since a provider that has just died would otherwise be tried host by host.
On a busy stager much lateness is noise, so that doubt gives no other domain more than one extra shard until the sends are hopeless.

Bundles that are stored already are not evened out. Each repair goes to a domain that is short of its share, so they follow as hosts come and go.

## What `status` counts

It gives the least, over all bundles, of how many of a bundle's largest domains can go with ten shards left. Dividing the spare shards by the largest share would have been free,
but one extra shard among 15 domains makes that 6 where the truth is 9. So each bucket of the index counts it exactly, and keeps the result until it changes or a host comes or goes.

## What it gains

All of this is simulated, with the rates that [the model](years-of-churn.md) assumes. Differences of three or so are noise.

    go test ./internal/control/upkeep/dispatch -v -timeout 0 -run 'ChurnWithPatches|ChurnPolicies/^(defaults|5_providers|at_random)$' -long-churn

| Placement | Bundles that the hub is expected to lose in a year |
|---|---|
| At random, up to 8 with each of ten providers | 1e-03 |
| Even, over ten providers | 1e-06 |
| Even, over five providers | 2e+01 |

The estimate had to change too, since it took a provider's shards to be binomial. It now takes them as they were seen. That raised the first row from 8e-05.
Where loss can be counted (6 of 5 providers vanish a year), it is 4 times the count. The other climates were not run again with it.

Even shares have a cost: when two providers vanish, no bundle is spared. The average one lacks over three shards for 15 days, against under 14. The time that it lacks over eight is at least halved.

## Carriers first

Here a quarter of the bundles are bases and packs, and 110 million patched bundles rest on them. A carrier's repair is ranked as if it lacked some more shards.

| Lead | Whole: plain; carriers | Loss a year: a plain bundle; a carrier | Bundles lost a year, patched ones included |
|---|---|---|---|
| 0 | 77%; 78% | 6e-14; 2e-14 | 6e-06 |
| 3 | 32%; 92% | 5e-13; 3e-17 | 9e-06 |

We expected the lead to lower the total. It only moves risk from carriers to plain bundles. It stays because a step needs its bases whole, or else waits for a top-up.
Leads of 1 and 9 are in the test, and were not run. Nor was a provider lost under real steps.
