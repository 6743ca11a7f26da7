# A dataset without a card stayed unfinished

**Found by** an independent tester, which is a model. One of our own fixes had caused it.

**How it showed.** A dataset that had been sent with the calls of Spark's writer could not be released, copied, imported or followed, although all its files had arrived. Nobody ran Spark itself.

**Cause.** Every commit called `(part 00000-of-00002)` awaited `README.md`, with which the `datasets` library ends a push. Other writers have copied the numbers, and send no card.

**Fix.** Only a part from that library awaits the card. Its User-Agent shows that, or its default summary. Any other numbered upload awaits its last part, by the same user and with the same summary.
It does not await announced paths, since some writers rename a file between its preupload and its commit, and a failed task's files never come.

**Not chosen.** Taking such commits for ordinary ones would let the first part pass for whole. Leaving out only Spark's summary would still refuse the other writers.

**Tests.** `TestOnlyTheDatasetsLibrarysLastPartAwaitsACard` and `TestALastPartEndsOnlyItsOwnUpload` in `catalog/repos/releasing`, and `TestALastPartAwaitsTheCardIfItsClientIsTheDatasetsLibrary` in `test/e2e`.

**Cost.** A release of `datasets` that does not name itself, and is given a `commit_message`, looks like any other writer. Its last part passes for whole before the card has come and the old shards have gone. Release 5.2 names itself.
