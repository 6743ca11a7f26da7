# A branch's follower locked the cache while it waited for its reload

**Found by** a model, as an independent tester.

**How it showed.** Followers of `main` and `prod` shared a cache. `main` got a commit during its follower's slow `--exec`, and a rollback of `prod` could not begin until that had ended.

**Cause.** The pull waited for the reload just before its switch, with the folder's lock held.

**Fix.** A pull that finds the reload still running prepares its commit, gives up the lock, waits, and then switches to the same commit. Merely unlocking would not do, since another pull deletes the drafts that it finds.

**Cost.** Such a step reads its files once more before the switch, to check their CRC-32.

**Test.** `TestABranchsFollowerLeavesTheCacheToOthersWhileItWaitsForItsReload` in `test/e2e`.
