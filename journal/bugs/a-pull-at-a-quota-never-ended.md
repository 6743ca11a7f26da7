# A pull that met a disk quota never ended

**Found by** a tester, which is a model. This round's fix for followers' full disks had caused it.

**How it showed.** A quota does not show in a disk's free space. A patched pull that met one fetched the patch 192 times in 25 s, removed no old snapshot, and printed nothing.

**Cause.** A try that runs out of room first gives up the patches that it keeps for peers, and then starts again. The next try saved them again, so there was always something to give up.

**Fix.** After a try has filled the disk, the pull saves no more patches for peers. The usual case is unchanged, in which the free space shows the lack beforehand.

**Test.** `TestAPatchedPullThatMeetsAQuotaEnds` fails without the fix. The tester's script, with a FUSE disk, passes too.
