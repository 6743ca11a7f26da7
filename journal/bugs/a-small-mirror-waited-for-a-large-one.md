# A small mirror waited for a large one

**Found by** a model, as an independent tester.

**How it showed.** One user's first read of a model of 2 bytes took 57 s, while another user's 60 shards arrived.

**Cause.** All imports of a gateway share four transfers, first come first served, and each queued up to 4,096 parts.

**Fix.** Each import has one place in that queue. One that runs alone still uses all four.

**Test.** `TestASmallJobDoesNotWaitForAllThePartsOfALargeOne` in `internal/client/importer`.

**Cost.** None is known.
