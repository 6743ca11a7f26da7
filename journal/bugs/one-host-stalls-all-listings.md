# One slow host held up the listings of all hosts

**Found by** a tester, which is a model.

**How it showed.** A host that answered after 8 s, and differed from the catalog in 10 parts of its disk, kept a missing shard on another host from being found for four periods
(`one_host_stalls_all_listings`).

**Cause.** Each round waited for every host, and only each part of a listing had a time limit. Cleanup, `fsck` and the search for orphans waited in the same way.

**Fix.** Each host's regular listing runs by itself. Work that asks all hosts gives the last 10 four times as long as the rest took, and at least 2 minutes, and then counts them as not
answering. A fixed limit for each host was rejected, since a large disk with many leftovers would never finish. So was cutting off the slower half: after many empty hosts
are added, those are all the hosts with data.

**Tests.** `TestOneSlowHostHoldsUpNoOthersListing`.

## Cost

`fsck` can name a very slow host as not answering. More than 10 such hosts still delay `fsck` and cleanup, though no regular listing.
