# Hung reads of one kept copy stalled its user's other runs

**Found by** an independent tester, which is a model.

**Cause.** Making a patch read the base while it held its user's turns at the cores. No context ends a read of a disk.

**Fix.** The read runs in a goroutine of its own. When the request ends, the read is left behind with its buffer, and everything else is given back.

**Test.** `TestAHungReadOfAnOwnCopyEndsWithItsRequest`. In the tester's script the other run's step took 0.9 s, where it had taken 61 s.

**Cost.** One goroutine for each 256 KiB of a base.

**Left.** A read that hangs does not count against the disk, so the stager stays up. Each step on that base is late, and leaves a few threads behind.
