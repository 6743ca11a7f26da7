# A small file with a flipped bit was served

A model found this, as an independent tester, by editing one bit in a stopped control node's log. If that node leads, its catalog goes unchecked into backups and to control nodes with new disks.
Two such copies then outvote the two right replicas. Either way `hf download` exited 0 with wrong bytes.

`GetBlob` now checks the SHA-256 under which a small file is stored, so that download gets a 503. `TestASmallFileWithAFlippedBitIsNotServed` shows it.

## The spreading

The routine comparison takes an hour to go round 6 GB, and nothing checked a copy that the leader made meanwhile. Now `CheckCatalog` compares every range before a snapshot is sent, and
before a backup's index is written. A leader that two others outvote hands them the lead. Two are enough, since with two new disks no quorum is left to agree.
`TestNewDisksDoNotCopyALeaderThatDiffers` and `TestALeaderThatDiffersLeavesNoBackup` show it, and both of the tester's scripts pass on a cluster.

It costs every control node one reading of its catalog for each backup and each snapshot. We did not measure that on a large catalog. A range ends as soon as a quorum agrees, or the new node's silence would cost 5 s for each.
After a restore no other node has a catalog, so the check gives way if under two could answer, or if they give no digest for a minute.
At first it gave way at any error, such as the loss of the lead that the other new disk's check had just caused. A tester suspected that from the code, and its test then failed on a busy machine. A bit that flips between the check and the snapshot's start is still copied.

We first thought of recording whose copy each node is, and counting copies as one witness. That needs stored state on every node, and does nothing for backups.
