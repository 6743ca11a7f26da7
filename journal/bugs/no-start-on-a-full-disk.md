# A host or stager did not start on a full disk

**Found by** a tester, which is a model. It filled the stagers' XFS disks and restarted them.

**How it showed.** All five ended with "no space left on device", and a staged file could not be read.

**Cause.** A store made a new folder at each start, whose vanishing shows that the disk has been swapped. An empty one also made a new stamp.

**Fix.** If the disk is full or read-only, the store starts without them. It serves and lists what it has, takes nothing, and watches its stamp in place of that folder. As soon as it can make the folder, it starts afresh, which the leader takes for a restart.

**What was rejected.** Renaming the last start's folder needs no room, but does not help on a read-only disk.

**Cost.** One more inventory when the room returns. A folder with no stamp, which has never been used or is from the first release, still needs room to start.

**Tests.** `TestStoreStartsOnADiskThatTakesNoWrites`, `TestCrampedStoreRefusesAnothersFolder`.
