# A push committed on nine shards

**Found by** a tester, which is a model. With 15 of a bundle's hosts `down`, a push of all its bytes committed on 15 shards. With 21 down it
exited 0, and the file got 503 with no fault after the commit.

**Cause.** The same as [for stagers](sent-bytes-dropped-for-dead-stagers.md), with an hour's window in place of 15 s. Nothing checked that a commit's bundles could be read.

**Fix.** That page has the rule for bytes that are sent. A bundle that is reused without being sent may still count up to 20 absent hosts,
or every push on a rough fleet would wait for top-ups. But one that cannot be read without the nodes that are down is *out of reach*.
A commit on it is refused, and the gateway then tries to stage it from a cache. Dedup answers and LFS batches leave out the files that have it.

A large file's preparation was trusted for as long as no piece had stopped counting, and a node that goes down does not change that.
So while any node is down, each commit's preparation judges the bundles anew, and a smaller file's old preparation is ignored.

**Cost.** While any node is down, a large file is always prepared again, at one step for 128 bundles. While the leader reaches
too few hosts, a push stages again all that it reuses, or sends it again, where before it sent only what had changed.

**Tests.** In `gateway/ingest`: `TestNoCommitRestsOnABundleThatIsOutOfReach`, and `TestABundleThatIsNotSentMayCountTwentyAbsentHosts` for the other side of the limit.
`TestAPushWhileHostsAreDownKeepsWhatItSends` in `test/e2e` shows that the leader tells the catalog.

[The cost in time](../what-the-fixes-cost.md) was measured together with that of the other fixes.

A second tester found that hiding files out of reach also hid an LFS upload's own parts: if 21 hosts restarted during a push, its completion got a final 400.
Joining finds its parts wherever they are. Test: `TestPartsThatAreOutOfReachAreStillJoined`.
