# A small file with a flipped bit was served

A model found this, as an independent tester, by editing one bit in a stopped control node's log. If that node leads, its catalog goes unchecked into backups and to control nodes with new disks.
Two such copies then outvote the two right replicas. Either way `hf download` exited 0 with wrong bytes.

`GetBlob` now checks the SHA-256 under which a small file is stored, so that download gets a 503. `TestASmallFileWithAFlippedBitIsNotServed` shows it.

**The spreading is not fixed,** and still loses the file. A copy should not count as a witness until the older voters have compared every range, and a mending should be followed by a backup.
