# What separate machines showed

On one machine the network is free, and a dead process refuses connections at once. On 193 small
machines neither holds. [The figures](earlier-figures.md#on-separate-machines-before-the-first-release) have their own page; this is what
went wrong on the way to them.

## Spare copies fed the overload

The first 140 GB push ran at 0.3 GB/s. One gateway's counters showed 108 spare copies for 66 bundles.
The rule was meant to be safe under overload, because it judged a copy against the first to finish.
But it measured the lag from the body's last byte, and it started three spares when no copy had
finished in 10 s. When the gateway's own link is the limit, both fire on nearly every bundle, and each
spare slows the rest.

| Rule | Result |
|---|---|
| Unlimited spares (until `3555eda`) | 1.6 spares a bundle; 1.1 TB/h on 32 gateways |
| Lag measured against the first copy's whole time, one early spare for five bundles, and none until a copy has finished | 4.0 TB/h on 64 gateways |

The two runs differ in workload and gateways as well, so the gain is not all the rule's. A copy that
is far behind still gets a spare whatever the ration, so a paused stager cannot hold an upload.

## The roster was most of the leader's traffic

Every stager and gateway fetched the whole roster twice a second: by arithmetic about 19 MB/s with 600
hosts, and 90 MB/s at the planned limits. Encoding it was a quarter of the idle leader's processor
time. Heartbeats now carry a digest, and hosts are sent when they change or every 5 s (`2ceec48`).

## Status trusted a new leader

During the bad day `granary status` twice said that all 600 hosts answered and nothing was degraded,
for 5 to 10 s after an election, with up to 160 hosts gone. Each election also restarted the wait before
repair, and repair yielded to users even for bundles with 15 shards left. See [repair](repair.md).

## A host that hangs was taken for lost

A few hosts were always "down", and hundreds of bundles degraded, although only slow hosts had been
asked for. On one machine the same thing set repair going in the middle of a release. We first blamed
overload. In fact the leader had one probe under way for each host, and waited 10 s for it, so a host that
hangs on half its requests often went 20 s unheard. The probe is now sent again eight times in that wait (`4602687`).
Before that, five releases to 2,500 pullers on one busy machine cost the hosts 1.01, 1.64, 1.01, 1.27 and 1.39 times the
checkpoint; after it, three on a calmer one cost 1.00 each.

## Mistakes in the runs

- We upgraded the gateways before the control nodes, against our own manual. Dedup queries used a call
  that the leader did not have, and were answered as misses. The stock client takes that in its stride,
  but our Go client retried each for minutes.
- The first ingest run on 16 gateways still had the 100 MB caches of the release test, so every SHA-256
  check read from staging or the hosts. It held 0.3 TB/h and seven of 32 clients hit the driver's time
  limit. With 6 GiB it held 0.6 TB/h. A gateway's cache must hold the uploads that are in flight.
- One core is too few for a gateway there: the tunnel took more of it than Granary did.

## Wrong guess

We expected the coordination between gateways to limit a release. It did not show: each gateway served
as much among 64 as among 4, once a balancer spread the pullers. Without one the last puller was 28%
later. We did not find out whether one slow machine explains that, as we suspect; it was also the first
pull after the gateways had started.
