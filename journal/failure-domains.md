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

## The estimate was wrong

All of this is simulated, with the rates that [the model](years-of-churn.md) assumes. Its estimate of loss was refitted for even shares, and then gave 1e-06 bundles a year
for the hub, against 1e-03 for placement at random. To check that, the model now also **counts** losses. Providers vanish a mean of three days apart, and each loss is weighed
by how unlikely those gaps really are. A range is two halves of 100 bursts each, over 200 bundles of which a quarter are carriers.

    go test ./internal/control/upkeep/dispatch -v -timeout 0 -run 'ChurnBursts|ChurnEstimates|ChurnWithPatches' -long-churn

| Providers that vanish a year | A plain bundle's loss a year: by bursts | Counted in 20 ordinary years | Estimated |
|---|---|---|---|
| 24 of 10 | 1e-01 | 4e-02 | 2e-02 |
| 6 of 5 | 1e-02 to 3e-02 | 5e-03 | 2e-02 |
| 12 of 10 | 1e-03 to 2e-03 | none | 3e-05 |
| 0.5 of 10, the assumed rate | 4e-13 to 6e-13 | | 2e-14 |
| The same, for a carrier | 2e-13 to 4e-13 | | 4e-16 |

Bursts give 2.5 to 6 times the plain count where there is one, since they overlap in such climates. At the assumed rate they hardly overlap, and **the estimate is some 25 times
too low for a plain bundle, and 600 times for a carrier.** So the manual quotes the bursts. The estimate still serves for independent faults: it was within 6% of the count when hosts last a month, and with 300 times the rot.
Two climates were taken out of its test, because under even shares they lose nothing to compare with: 12 of 10, and 2 of 5 with a batch of 14.

## With patches

Each of 110 million patched bundles is taken to rest on five carriers, so these are upper bounds on the expected loss.

| Providers | Bundles that the hub is expected to lose in a year |
|---|---|
| 5 | 4e+02 to 1e+03. The yearly chance that any of the sample goes is 3e-05 to 6e-05 |
| 10 | 9e-05 to 2e-04 |
| 15 | 1e-12 to 2e-12 |

The sample cannot see a burst that takes fewer than about one bundle in 40,000, so the last row in particular may be far too low.

Even shares have a cost: when two providers vanish, no bundle is spared. The average one lacks over three shards for 15 days, against under 14.

## Carriers first

A carrier's repair is ranked as if it lacked three more shards. That keeps 93% of carriers whole in place of 78%, and 28% of plain bundles in place of 77%.
We expected it to lower the risk much, and the estimate agreed. By the count a carrier is only about twice as safe as a plain bundle.
The lead stays because a step needs its bases whole, or else waits for a top-up. It ends where repairs become urgent: it once put a base with 12 shards before a plain bundle with 10.

[A provider was also lost under real steps](steps-beside-a-state.md).
