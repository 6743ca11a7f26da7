# Old control disks lose a file that became a patch

A model found this, as an independent tester. A file was committed while staged, and the control disks were copied. The hub then stored it as a patch. Started from the copies, it had the
commit, and the download got 503. The swap had freed the staged copies, and only that command had the pack's key and the patch's row. **It is still open.**

## An attempt that was taken back

In `07af0086` the leader wrote a sealed note of each such swap to 30 hosts, and waited for 21. A catalog on old disks read the notes and made the swap again. The file survived.

But a swap then needed the hosts. `TestAStockDownloadSurvivesASwap` and `TestAManifestThatASwapOvertakesIsAccepted`, which swap while all hosts stall, failed.
With 22 of 54 hosts stalled, a tester saw a step stay staged for 12 s and not 0.2 s, since the note had no spare hosts.
The note should travel with the pack's own staged copies and shards. The catalog's side of that commit can be used again.

Deriving the pack's key from the old generation's is not enough: opening a shard also takes the pack's lengths and digest, and a pack has up to 64 members.
