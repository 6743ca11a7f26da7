# A power cut during a pull could leave an empty pin

**Found by** a tester, which is a model. `hf cache` then called the repository corrupt.

**Cause.** A pin was renamed into place without a sync, since it need not outlast the process. Its name could reach the disk before its content.

**Fix.** It is synced first.

**Cost.** One sync for each snapshot of the repository, in each pull into a cache.

**Test.** `TestAPowerCutDuringAPullLeavesNoEmptyPin`.
