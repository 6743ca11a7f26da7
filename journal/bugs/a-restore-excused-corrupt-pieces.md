# After a restore, a corrupt piece was not counted as bad

**Found by** a model, by reading [an earlier fix](a-restore-raised-false-alarms.md). A unit test reproduced it. It was not shown on a cluster, where it lasts only until each node's first search.

**How it showed.** A corrupt shard on a node that had not been searched since the restore was marked and repaired. But `status` and `fsck` counted no bad piece, and no audit looked for more on that node.

**Cause.** Lost commands may have deleted a piece, so every bad piece of such a node was excused. A stager's report does not say whether a piece is absent or corrupt.

**Fix.** The excuse holds only for a piece that may be gone. For one that failed a read, the leader asks the node for its first byte, and blames a node that gives it. The messages stay as they are, so this works with stagers of the last release.

**Cost.** One or two small reads for each bad piece of such a node.

**Left.** Such a piece still starts no trial. That rule is in the catalog's state machine, and the command does not say how a piece was lost. The next bad piece after the search does start one.

**Test.** `TestLostCommandsExplainAShardThatIsGoneButNotOneThatIsCorrupt`.
