# On very slow links, audits and repairs missed their deadlines every time

**Found by** the model that wrote [Reading when every host is slow](../a-slow-fleet.md).

**How it showed.** With every host at 6 kB/s and four of them dead, a bundle of 4 MiB stayed degraded, and `fsck --deep` called its file lost.

**Cause.** The limits on a check, a job and a salvage assumed 100 kB/s for each host, and that on a write 10 kB/s. Work that was cut off began again from nothing.

**Fix.** Each process remembers the pace of its last transfer with each of 30 hosts, also of one that was cut off. All those limits stretch by the median. So a first try may fail, and the next has time.
A salvage's limit now also grows with its size.

**What would not have worked.**

- Ending work only when no bytes move, or doubling the limit at each failure. One host that trickles could then hold a stager's room for hours.
- Using the hosts' scores. They divide by the transfers that share a link, move 2% at a time, and learn nothing from checks.

**Left.** A rescue has no memory of earlier paces. The fixed limits on an attempt and on a rescue were [removed later](slow-work-was-cut-off-by-age.md).

## Cost

While most links are slow, a host that stalls during an audit is given up later, by up to 256 times. Reads and writes still go round it at once.

## Tests

`TestWorkThatSlowLinksCutOffGetsLongEnoughNextTime`, `TestOnlyAFleetThatIsMostlySlowStretchesDeadlines`. On a cluster, the case above is now repaired, and `fsck --deep` then ends well.
