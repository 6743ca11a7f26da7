# The SHA-256 check waited for a trickle of bytes

**Found by** independent testers, which are models.

**How it showed.** An upload stood at "validating" for minutes if one stager's link was slow. It also did so if the hosts were slow, and the base's stager paused for 3 s or died.

**Cause.** A worker that received any byte counted as making progress, so it never got a spare. And a gateway dropped a bundle's bytes once its patch was recorded,
so only the base could give them again.

**Fix.** A worker says in its beats when it fetches under 4 MiB/s in all. Its leg then gets a spare, which is the keeper if that was passed over.
If the spare crawls too, the hosts are to blame, and one of the two is dropped. A gateway leaves the bytes of a bundle that it has not staged in their buffer until that is needed.
A leg of a patched bundle that its keeper does not run in time is offered to all gateways.

**Tests.** `crawl_test.go` in `hashrelay`, `TestOfTwoTriesThatCrawlOneIsDropped` and `TestUnstagedBytesStayUntilTheirMemoryIsNeeded`.

**Cost.** With slow hosts, a leg's bytes are fetched twice for about a second. A gateway that patches uploads maps up to half of its memory for uploads, where it reused a few buffers.

**Left.** Bytes beyond that half are gone, so a larger upload can still wait for slow hosts if its base's stager dies. So can a file whose client gave no SHA-256,
since two nodes must hash it. The two stalls of 120 s that a tester saw were not repeated, so it is only likely that this was their cause.
