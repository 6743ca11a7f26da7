# A push was refused beside its user's slow upload

**Found by** a tester, which is a model, while it checked the [pool for small changes](lfs-backlog-blocked-small-commits.md).

**How it showed.** On a gateway of 1 GiB, one LFS upload had most of a user's share of memory. The same user pushed 40 large files with 0.36.
The LFS batch got a 503 after 15 s, and the client exited 1. Before there was such a pool, the batch waited and succeeded.

**Cause.** The batch's small body got its memory from the small pool at once. It then needed 32 MiB for the catalog's answer, which only the large pool has.
That counted as growth, which waits only briefly, although the request had never had its wait for the large pool.

**Fix.** A request in the small pool waits for more as long as a new request does. That cannot deadlock, since nothing in the large pool depends on the small one.

## Cost

Such a request keeps its part of the small pool while it waits, so other small changes can wait with it, as all did before there was that pool.

## Tests

`TestAChangeThatOutgrowsTheSmallPoolWaitsAsLongAsANewOne` in `internal/gateway/memory`. The tester's script passes with 0.36.
