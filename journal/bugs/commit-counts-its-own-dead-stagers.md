# A commit succeeded on one copy, because its other two stagers were only down

**Found by** a tester, which is a model, as a lead from reading. It was then shown on a cluster: a file was uploaded, two of its stagers were killed and showed as `down`,
and the commit succeeded. One more stager died, and the download got 503.

**Cause.** A commit refused only a bundle that could not be read without the nodes that are down. That is right for hosts, since an absent host is one of the 20.
But the two stagers that a file must survive are counted from its commit.

**Fix.** From version 5 a commit counts no copy or held shard on a stager that is down. The gateway stages such a bundle again, and repeats the commit.
While a stager is down, a commit also judges every bundle itself, since its preparation may be older than that.

With three stagers, staging again would have waited for the third although the bundle had meanwhile reached the hosts. So it now ends as soon as the bundle is usable.

## Cost

In the 15 s between `down` and `lost`, a commit writes three more copies of each of its bundles that is staged on that stager. With fewer than three stagers up, it waits for the hosts.

**Tests.** `TestNoCommitCountsACopyOnAStagerThatIsDown` and `TestACommitThatWaitsForAThirdStagerEndsOnceItsBundleIsPlaced` in `gateway/ingest`.
