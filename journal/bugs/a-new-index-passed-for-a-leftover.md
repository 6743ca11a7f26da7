# A new index passed for a leftover

**Found by** an independent tester, which is a model. [One of our own fixes](files-that-no-loader-opens-stopped-a-release.md) had caused it.

**How it showed.** A step's configuration and index arrived before its shards, beside an older `model.safetensors`. A follower switched to them, and a release passed if the shards were `.bin` files.

**Cause.** `CheckLoaded` passed over an index with none of its shards, whatever its age.

**Fix.** It does so only if the index is no newer than the weights that take its place. A pull's listing now has the number of the commit that wrote each file. If an older gateway leaves that out, the follower waits.

**Not chosen.** Comparing with what the follower has. One that has just started, or has skipped a step, would be wrong.

**Tests.** `TestOnlyAnIndexThatIsNoNewerThanTheWeightsIsALeftover` in `format/checkpoint`, `TestAnIndexThatIsNewerThanTheWeightsAwaitsItsShards` in `gateway/pullapi`, and `TestAFollowerWaitsForTheShardsOfANewIndex` in `test/e2e`.
`TestAnIndexOfDeletedShardsNeedsOnlyForce` had committed its index last, which is this bug. It now commits it first.

**Cost.** A true leftover that is committed after the weights must be deleted. That is a known issue.
