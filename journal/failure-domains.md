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
