# A read error of over 5 minutes could cost the latest commits

**Found by** a tester, which is a model, in [an earlier fix](io-error-deletes-the-catalog.md).

**How it showed.** After a power cut one node could not read its files, two had missed the last commit, and two were on old disks. After 5 minutes the first set its
files aside, and the five elected a leader without the commit.

**Cause.** That all the others had a log of one history was taken for proof that they had every commit. Nothing can show that but a leader among them.

**Fix.** A node gives up files that it cannot read only while the others have a leader. Otherwise it waits, and says that the operator should mend its disk or
`replace` it. A longer wait was rejected, since an outage can be longer than any.

**Tests.** `TestTheOnlyCopyOutlastsAReadError`. The power cut of `TestANodeWithABadSectorCatchesUp` expected the unsafe step. It now expects the wait, and then
the same recovery after `replace`.

## Cost

After a power cut, a bad sector on one node holds up the election until the operator runs `control replace`, as a dead machine does.
