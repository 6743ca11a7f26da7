# A host that refused long reads failed every compaction that chose it

**Found by** a model, from the code.

**How it showed.** One host of 32 broke off each reply after 30 kB. Four cleanup passes in a row left the bundle's compaction undone, and the fifth happened not to choose that host.

**Cause.** A placement reads back only a shard's last block, which is short. Compaction reads all 30 whole, and gave up if one gave no answer. Nobody was blamed, since one stager's word is not
enough and the shard is not in the catalog for others to try.

**Fix.** It codes the unanswered shards again from the others, places them on other hosts, and reads all 30 back once more. The same case now compacts in the first pass.

A tester, also a model, then showed that with just 30 hosts there is no other, so a purged file's bytes never left. Now a shard that is still unanswered passes if its host does not give
its shard of the old generation either. The new generation is then no weaker than the old, and each such shard has what any placement gets: a receipt, and its last block read back.
At least 20 shards must be read whole and found right. Having stagers hold the shard would have needed a new version, and placement would then have sent it to that very host.

Our first form failed whenever the unanswered shard was a data shard, since the comparison then asked the catalog for a generation that it did not have yet. The tester's script passed all the same,
by a later pass. Repeating the unit test showed it. The comparison now decodes the new shards, and the test always refuses a data shard.

**Left.** With just 30 usable hosts, one that refuses and has no shard of the old generation still fails the compaction. A patched generation has no shards, so that covers making one plain.

## Cost

Such a compaction reads its new generation up to three times, and the refused shards of the old one once.

## Tests

`TestCompactionGoesRoundAHostThatRefusesLongReads` and `TestCompactionAcceptsAnUnreadShardOnlyIfItsHostRefusesTheOldOneToo`.
