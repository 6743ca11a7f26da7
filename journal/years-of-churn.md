# Years of churn

With the defaults, a busy hub of 27 million bundles on 600 hosts spends 1.6 GB/s on repair and 0.76 GB/s on audits. The chance
that it loses any bundle in a year is **estimated** at 1 in 10,000, given ten providers. All of this page is simulated, and was recorded in `720308e`,
before shards were [spread evenly](failure-domains.md), which changed both the placement and the estimate.
[The budget](background-budget.md) was chosen by it, and [the manual](../docs/sizing.md#repair-and-durability) says how to size it.

    go test ./internal/control/upkeep/dispatch -v -timeout 0 -run ChurnPolicies -long-churn
    go test ./internal/control/upkeep/dispatch -v -timeout 0 -run ChurnEstimates -long-churn

Each row has four seeds of ten years (five for the estimates), and the same faults as the others unless it changes them. `make test` runs a short version.

## The model

A sample of 500 full bundles goes through the real planner, limits, queue and audit pace, in steps of 15 minutes. The hub is never idle.
The rates are assumptions.

| What | Assumed |
|---|---|
| Hosts leave | 5% a month, without warning, and are replaced at once |
| Outages | One a month for each host, log-normal, with a median of 3 hours and a mean of 6 |
| Providers | Ten, each a failure domain. One vanishes every two years, and is replaced two weeks later |
| Shards rot or are dropped | 1% a year, found only by an audit |
| Jobs | Never fail. A repair holds its place for 2 s and an audit for 6 s. A census takes no time |

It leaves out pushes' own repairs, growth, full disks, bugs, mistakes and any cause that takes several providers together.
Any of the last three may well be likelier than the figures below.

## Policies

*Whole* and *weak* are the shares of bundles with no shard destroyed and with three or more; a shard that is only away is not counted.
*Hub* is the expected number of bundles lost in a year, which is at least the chance of losing any. A *batch of n* repairs a bundle
only once it lacks n shards. Bandwidths are those of a busy hub, whose default is 2,400 MB/s.

| Policy or change | Repair, MB/s | Audits, MB/s | Oldest unaudited, days | Whole | Weak | Loss a year: bundle | Hub | Lost in the sample |
|---|---|---|---|---|---|---|---|---|
| defaults | 1615 | 761 | 86 | 77% | 0.9% | 3e-12 | 8e-05 | 0 |
| lost after 6 h | 1605 | 761 | 87 | 78% | 0.9% | 2e-12 | 6e-05 | 0 |
| lost after 24 h | 1370 | 760 | 88 | 80% | 1.0% | 6e-12 | 2e-04 | 0 |
| 450 MB/s, audits last | 451 | 0 | 3731 | 22% | 24.2% | 3e-09 | 8e-02 | 0 |
| 1,200 MB/s | 720 | 480 | 143 | 47% | 3.8% | 1e-10 | 4e-03 | 0 |
| 1,800 MB/s | 1080 | 720 | 95 | 65% | 1.5% | 2e-11 | 5e-04 | 0 |
| batch of 2 | 1498 | 759 | 88 | 77% | 0.9% | 9e-12 | 2e-04 | 0 |
| batch of 3 | 971 | 768 | 86 | 62% | 1.1% | 5e-12 | 1e-04 | 0 |
| batch of 5 | 478 | 797 | 86 | 29% | 14.0% | 4e-11 | 1e-03 | 0 |
| batch of 10 | 231 | 810 | 86 | 11% | 66.5% | 4e-09 | 1e-01 | 0 |
| audit in 1 year | 1891 | 186 | 347 | 77% | 0.7% | 5e-12 | 1e-04 | 0 |
| no provider vanishes | 1622 | 758 | 86 | 79% | 0.0% | 2e-37 | 4e-30 | 0 |
| 5 providers | 1615 | 761 | 88 | 77% | 1.6% | 2e-06 | 6e+01 | 0 |
| 5 providers, batch of 5 | 485 | 797 | 87 | 29% | 14.1% | 1e-06 | 4e+01 | 0 |
| twice the churn | 1562 | 792 | 87 | 48% | 4.0% | 1e-10 | 3e-03 | 0 |
| ten times the rot | 1613 | 763 | 87 | 58% | 2.6% | 1e-11 | 3e-04 | 0 |

Nearly all of the risk is from providers that vanish within weeks of each other, so **their number matters more than any setting**.
With five, the figure is a small chance of losing very many bundles. Spread hosts over ten or more, and give each host its domain.

## How loss is estimated

Loss is too rare to count. The run gives the share of time that a bundle spends with each number of shards destroyed, down to the
deepest level that saw 100 repairs. Deeper levels are filled by faults at the assumed rates, and emptied by repair at the rate seen at that
level. That is cautious, since weaker bundles really go first. Loss is the flow past 20 shards. Faults are taken to be independent, except within one provider.

In climates where loss can be counted, the estimate was 0.4 to 3.6 times the count. The last column hides every level beyond 9 shards
(or the batch), which is about as far as the estimates above must reach. It was never under a third of the count, and was up to 700 times over.
So read them as orders of magnitude: differences of three or so between rows are noise.

| Climate | Lost | Counted, for a bundle and a year | Estimated | From the shallow levels |
|---|---|---|---|---|
| 6 providers vanish a year, of 5 | 217 | 2.2e-02 | 1.4e-02 | 2.2e-02 |
| 24 providers vanish a year, of 10 | 439 | 4.4e-02 | 1.7e-02 | 1.6e-02 |
| 2 vanish a year, of 5; batch of 14 | 13 | 1.3e-03 | 4.7e-03 | 9.8e-03 |
| hosts last a month; lost after 15 days | 187 | 1.9e-02 | 1.9e-02 | 1.4e+01 |
| 300 times the rot | 375 | 3.8e-02 | 3.5e-02 | 2.1e-01 |
