# One slow sync left the lead on a node that no gateway reached

**Found by** a tester, which is a model, in [an earlier fix](leader-with-a-sick-disk.md).

**How it showed.** The gateways reached only the leader, and the hub worked. One of the leader's syncs took 2 s, and it handed over. The hub was still down when the
test gave up, over a minute after the disk was well again.

**Cause.** The rule for disks knew nothing of reach. The rule for reach then passed over the only node that had it, for a lag that is remembered for 10 minutes.

**Fix.** Reach matters more than a slow disk. A leader that is cut off prefers an heir with a good disk, and otherwise takes any whose disk does not hang now.
So that such an heir does not hand straight back, a node that rests for its reach takes over only from a disk that hangs.

Comparing reach before handing over for a disk was rejected: that reads the catalog, which is on the disk in question.

## Cost

One more field in Raft's messages, which the last release ignores. In this case the hub is still down until the lead has come back, which takes some seconds.
If the disk stays slow, that happens again each time that enough of the other nodes have ended their rests, which double.

## Tests

`TestTheLeadGoesBackToTheOnlyHeirWhateverItsDiskWasLike` and `TestNodesThatRestTakeOverFromAHungDiskButNotFromASlowOne` in `internal/control/consensus`.
