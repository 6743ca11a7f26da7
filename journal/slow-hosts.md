# Beating the tail

[The earlier figures](earlier-figures.md#placement-beside-minio) compare the result with MinIO. The rival policies are in commit
`f8b4327` as `bench place --policies`, and `d0a6310` removed them.

## The problem

A bundle needs all 30 shards, so its time is that of its slowest host. With 5% of hosts slow, 79% of bundles meet one.
Staging hides that from a push, but only while it drains.

## The options

`bench place` on 600 host processes, 9 bundles a second for 15 s (120 to 158 bundles), with bundles and bandwidth both at
a quarter of full size, so a healthy bundle still takes 0.55 s. Every case starts with no knowledge of who is slow, and
slow hosts change during it. I ran four clusters at once on 32 cores, which was a mistake: all three runs were short
of CPU, the first two badly, and their tails show it. Each cell has the third run, then the worst of the three.

| Placing with 5% slow | p50, s | p99, s | Bytes |
|---|---|---|---|
| Wait for 30 random hosts (`wait`) | 3.14, 11.42 | 26.5, 35.3 | 1.00 |
| Choose by score (`score`) | 0.57, 1.48 | 16.0, 20.6 | 1.00 |
| Random hosts, resend late shards (`resend`) | 1.19, 1.64 | 1.85, 3.78 | 1.05, 1.08 |
| Score, and every shard twice up front (`twice`) | 0.59, 5.80 | 2.50, 8.55 | 1.95 |
| Score, 36 shards up front, keep the first 30 (`wider`) | 0.55, 0.62 | 0.59, 1.10 | 1.19 |
| **Score and resend (`both`)** | 0.57, 0.57 | 1.16, 1.74 | 1.002, 1.003 |

| Placing with 20% slow | p50, s | p99, s | Bytes |
|---|---|---|---|
| `resend` | 1.38, 3.17 | 3.39, 7.79 | 1.07, 1.10 |
| `wider` | 0.55, 0.56 | 2.50, 2.53 | 1.16 |
| **`both`** | 0.76, 0.80 | 1.54, 1.66 | 1.01, 1.02 |

Scores alone fix the median and leave the tail, because some bundle has to find each new slow host. Resends alone fix
the tail and leave the median. Together they cost almost no extra bytes, since a late host has taken few.

`wider` has the best tail at 5%. It lost because it pays 19% always, healthy or not, where the limit is 10%, and because
it has no answer once seven hosts are slow. It was also only emulated: the catalog has 30 slots. Two extra shards and
resends together might get both the tail and the bytes. I did not build that.

With the whole fleet five times slower and offered more than it can carry (one run, on a busy machine), `both` had a p99
of 14.6 s for 1.10 times the bytes, and `wait` 39.0 s, though `wait` happened to draw 158 bundles against 123. So hedging
does add to an overload, by about a tenth.

## What made it work

**The host says how much has arrived.** Socket buffers can take a whole shard, so the sender cannot tell a slow host from
a fast one until the others finish, and a resend would then take twice the healthy time at best. Hosts report progress
in interim HTTP responses, and a slow one is found a third of the way in. A host that lies about progress is caught by
its age.

**Late means behind the pack, not past a timeout.** A shard is compared with the better third of its own bundle's
transfers. A slow fleet then makes nobody late, and there is no timeout to tune for a network.

**Each stager prefers its own share of the hosts.** I expected slow hosts to be the cost, but the first healthy run took
1.1 s for a 0.55 s transfer. Five stagers chose independently, so nearly every bundle had one host that was also serving
another stager. Full-size bundles, quiet machine, three runs, commit `d167019`:

| | Healthy p50, s | Healthy p99, s | 5% slow p50, s | 5% slow p99, s | Bytes, 5% slow |
|---|---|---|---|---|---|
| Any host | 1.04 to 1.06 | 1.28 to 1.43 | 1.08 to 1.15 | 1.65 to 1.78 | 1.03 to 1.04 |
| Own share first | 0.55 to 0.56 | 0.56 to 0.59 | 0.55 to 0.56 | 1.29 to 1.52 | 1.002 to 1.003 |

This made every time better and the *ratio* of slow to healthy worse, from about 1.25 to 2.5. I kept the seconds. What is
left of the tail is a host that stalls near the end of its shard: the resend starts from nothing, so twice the healthy
time is the floor. Noticing a stall sooner took the p99 from those figures to the 1.16 s above.

**Probing is forgetting.** A bad score fades, and the host then gets a real shard with a spare behind it. A host that
fails again rests for twice as long. There is no probe traffic to size or schedule.

## Reads

A read can resume, so a spare takes over at the stripe where the late host stopped. The same step lets different hosts
serve different parts. Third run, then the worst of three:

| Reading | Healthy p50, s | 5% slow p99, s | 20% slow p99, s | Bytes |
|---|---|---|---|---|
| Wait for 10 random hosts | | 15.6, 15.8 | | 1.00 |
| Ask 12, keep the first 10 | 0.55, 0.55 | 0.58, 0.70 | 0.55, 0.60 | 1.20 |
| 10 hosts, with spares (`ten`) | | | 1.03, 1.40 | 1.00, 1.03 |
| **20 hosts, half each** | 0.31, 0.81 | 0.45, 0.53 | 0.55, 0.64 | 1.00, 1.05 |
| 30 hosts, a third each (`thirty`) | 0.23, 0.25 | 0.38, 4.23 | | 1.00, 1.02 |

Thirty is faster when all is well, but it must use the hosts that it knows are slow and has no idle spare. Twenty stays.

## What went wrong

- **Hedging on noise.** On a machine short of CPU, most late transfers were not late hosts: placing cost 1.20 times the
  bytes, and reading up to 1.23. Now a spare that loses its race is fined from the hedge budget, and a process that was
  itself held up judges nobody on that tick. With the same seed, the read that cost 1.23 cost 1.07. Placing in that run
  did not improve (1.15 and 1.17), because a short run lives on the budget's opening balance.
- **Three bad hosts on one shard.** With 10 bad hosts of 40, a shard could draw three of them, reach its limit of
  racers, and wait for a timeout. A test took 30 s. The worst racer now makes way.
- **One rotten block ruled a shard out for earlier stripes.** That was harmless while reads went in order, and wrong once
  two halves ran at once: a bundle with ten good blocks in every stripe could be refused. Failures now count by stripe.
