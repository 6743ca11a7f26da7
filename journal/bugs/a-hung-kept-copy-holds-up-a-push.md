# A push hangs while a busy stager's read of its kept copy hangs

**Found by** a tester, which is a model.

**How it showed.** Reads of one kept file hung on one stager, which went on hashing other pushes. A push of 10 MiB that edited that file had not ended after 40 s. With the stager idle it took 7 s.

**Cause.** That of [a stager that is cut off from the hosts](other-legs-beat-for-a-stuck-one.md): the other legs' progress beats for the stuck one. That fix watched only reads from other nodes.

**Fix.** The same watch covers the worker's own disk: reading a table, looking for holes, and hashing. A leg that hangs in hashing keeps its turn, so the legs of its repository that await a turn get spares too.

**Cost.** Nothing can interrupt the read, so it keeps its turn and its memory until the disk answers. One repository can take only half of either.

**Tests.** `TestALegWhoseOwnDiskHangsIsHeldUp`.
