# A host that refused long reads failed every compaction that chose it

**Found by** a model, from the code.

**How it showed.** One host of 32 broke off each reply after 30 kB. Four cleanup passes in a row left the bundle's compaction undone, and the fifth happened not to choose that host.

**Cause.** A placement reads back only a shard's last block, which is short. Compaction reads all 30 whole, and gave up if one gave no answer. Nobody was blamed, since one stager's word is not
enough and the shard is not in the catalog for others to try.

**Fix.** It codes the unanswered shards again from the others, places them on other hosts, and reads all 30 back once more. The same case now compacts in the first pass.

**Left.** It does that once, so a second such host can still fail the compaction. With just 30 usable hosts there is no other.

## Cost

Such a compaction reads its new generation up to three times.

## Tests

`TestCompactionGoesRoundAHostThatRefusesLongReads`.
