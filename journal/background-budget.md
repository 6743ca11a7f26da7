# The budget for repair and audits

One lost host a day needs 1,160 MB/s of repair at 1.8 PB, and a 90-day audit was thought to need 700. A busy hub gave them 450 together.
[The simulation's page](years-of-churn.md) has the method and every row.

Reading the code showed two more faults. Repair had first call on the budget, so while any repair waited no audit, spot check or
recheck ran at all. And an audit read 30 shards and then the bundle again, so it really needed 930 MB/s.

## Batching

| Option | Repair, MB/s | Whole | Lacking 3 or more | Bundles lost a year, estimated |
|---|---|---|---|---|
| 450 MB/s, audits last, as before | 451 | 22% | 24% | 0.08, and nothing is audited |
| **First missing shard, 2,400 MB/s** | 1,615 | 77% | 0.9% | 0.00008 |
| The same, 1,800 MB/s | 1,080 | 65% | 1.5% | 0.0005, and audits are late |
| Batch of 3 | 971 | 62% | 1.1% | 0.0001 |
| Batch of 5 | 478 | 29% | 14% | 0.001 |
| Batch of 10 | 231 | 11% | 67% | 0.1 |

A batch of 3 costs no durability that the estimate can see, and saves 9% of the hosts' bandwidth. It lost all the same. It would leave old
files unable to lose any 20 hosts for good, make `degraded` the normal state, and need a notion of cold. The first missing shard is affordable: with
audits it takes 32% of the hosts' bandwidth, nearly all reads, and a peak of ingest takes 22%, all writes. A hub that cannot afford it batches anyway,
because the weakest go first. If pushes or pulls prove to suffer, a batch of 3 is the thing to try.

## The rest

| Setting | Chosen | Why |
|---|---|---|
| Bandwidth | 6 MB/s a host, two thirds beside users | A large hub is never idle, so the busy figure is the one that counts. The jobs in flight shrink by the same share. A quarter was 18 jobs, which at 2 s each is under 700 MB/s whatever the budget |
| Checks' share | 40% | A third left audits 7% of slack, and some runs reached 92 days. Now each side has about a quarter |
| Host-lost delay | 1 hour, as before | 6 hours saved 1% of repair and 24 hours 15%, with the same risk. The budget already bounds what outages waste, and for the whole delay commits may rest on a dead host |
| Audit period | 90 days, as before | A year frees 570 MB/s at no visible risk, if rot is independent. But the guarantees name 90 days, and the model knows nothing of hosts that cheat |
| What an audit reads | Every shard, once | The data shards give the bundle, so the second read is needed only when one is missing or wrong. Sampling blocks would be far cheaper, but would miss most rot and wrong shards; it was not simulated |

## The audit's age

A time in each generation's row would cost a write for every audit. The catalog has one row instead: the position, and up to 256
times at which the audit passed earlier positions. The oldest bundle is the next one, and its age is that of the mark a round behind.

## Not shown

The effect of the larger share on pushes and pulls was reckoned from bandwidth and not measured, nor was the stagers' CPU for 2.4 GB/s.
The quick tests' bounds were set after seeing the long runs; they guard against regressions.
