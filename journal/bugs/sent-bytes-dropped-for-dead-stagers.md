# An upload was dropped for a match whose stagers were down

**Found by** a tester, which is a model. Two of a staged bundle's three stagers were `down`. Another user sent every byte of it, and
committed on one reachable copy. One more stager died, and the file got 503.

**Cause.** `OpenUpload` answered `Stored` from the catalog's counts, in which a node that is only down still counts. Which nodes are
down was known only in the leader's memory, so no command could use it.

**Fix.** From version 5 the leader adds the nodes that it finds down to each log entry, and to the view that answers each query
(`catalog/down.go`). `storage/reach.go` has the two rules.

1. Sent bytes are not dropped for an *exposed* bundle, which is one that has pieces on such nodes and is not durable without them.
   - A Xet bundle with the same bytes adds three copies to the stored generation. The step that records them marks the shards that are down as absent, by [the rule for freeing copies](copies-freed-for-dead-shards.md).
   - One that is encoded differently becomes a new generation.
   - When the hub cuts the chunks (LFS, or a file inside a commit), its index leaves out exposed bundles.
   - If the repository has committed the file with other bundles, the upload's recipe is dropped. The exposed ones among those bundles are then [topped up before the commit](commit-rested-on-hosts-that-went-down.md).
2. No commit rests on a bundle that is *out of reach*: see [the case with hosts](sent-bytes-dropped-for-dead-hosts.md).

**What would not have worked.**

- The suggested fix was to add copies when the gateway's roster shows a holder down. But the step that records copies frees them at once if
  30 shards count, and the roster calls all hosts up while more than two thirds are silent.
- Keeping the copies until the host returns would tie up staging for an hour for each absent host. Marking its shard absent costs one shard.
- Giving a committed file the upload's recipe would end the downloads of it that are under way.

**Cost.** Each log entry grows by up to 3 bytes for each node that is down. A bundle that is sent again while one of its hosts is down is staged,
and gets one new shard. An LFS upload stores again the chunks that it shares with an exposed bundle. It also makes one more query for each 128 MiB.

**Tests.** In `gateway/ingest`: `TestASentBundleIsNotDroppedForPiecesOnNodesThatAreDown`, `TestABundleThatIsEncodedDifferentlyReplacesOneOnNodesThatAreDown`,
`TestChunksThatTheHubCutsAreNotDroppedForPiecesOnNodesThatAreDown` and `TestAFileThatIsSentAgainInOtherBundlesIsToppedUp`.
