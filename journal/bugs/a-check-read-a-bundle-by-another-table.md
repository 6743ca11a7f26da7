# A check read a bundle by another table

**Found by** a model, as an independent tester.

**How it showed.** With no damage anywhere, a stager counted wrong rebuilds and bad copies, for which the alerts say to test its memory.

**Cause.** A stager that has just rebuilt a pushed patch lends its bytes and its table to the file's SHA-256 check, by the bundle's hash.
If the hub had that bundle already, compressed, the check read the stored frames by the uncompressed table.

**Fix.** They are lent only for a generation that has that very table.

**Cost.** One more hash of the table. In the tester's case the check reads the whole stored bundle.

**Test.** `TestTheTableOfARebuiltBundleIsNotUsedForAGenerationWithOtherFrames`.
My first test only checked the sum, and passed without the fix, since the check recovers after its false alarm.
