# A full disk kept a follower on a withdrawn release

**Found by** a model, as an independent tester.

**How it showed.** Another program filled the cache's disk, and a rollback to a cached release failed. So did a restart.

**Cause.** A ref, a pin or a link needs a new block, and the withdrawn snapshot cannot give way while the ref names it.

**Fix.** A follower keeps a reserve file in the cache's work folder, of about 130 KiB and a block for each file. A pull whose snapshot is there deletes it first, and writes it again at its end. Giving it up whenever a pull lacks room would have spent it on a new release that cannot fit anyway.

**Limits.** A program that keeps writing can take the room in the moment in which it is free. A `--local-dir` has no reserve, as it has no earlier release to return to.

**Test.** `TestAFollowerRollsBackAndStartsOnADiskWithNoFreeBlock` in `test/e2e`.
