# fsck called a file lost that the hub was bringing back

**Found by** a model, as an independent tester.

**How it showed.** A staged file became a patch in commits that were then lost. `fsck` said LOST at once, and seconds later the file downloaded.

**Cause.** The search for the notes of swaps ran by itself, once a second, and `fsck` did not wait for it.

**Fix.** After its inventory, `fsck` reads the notes and takes every step that is due. If there were notes, it does both again, since a pack's shards can be adopted only once the pack is in the catalog.

**Test.** `TestFsckWaitsForALostSwap` in `test/e2e`.
