# Old control disks lost a file whose commit they had, if it became a patch afterwards

**Found by** the model that wrote patches, which added an exception to guarantee 1. Another model, as an independent tester, showed it on a cluster.

**How it showed.** A file was committed while staged, and the control disks were copied. The hub then stored it as a patch. Started from the copies, it had the
commit, and the download got 503. A plain file survived the same steps.

**Cause.** The swap freed the staged copies, and only that command had the pack's key and the patch's row.

**Fix.** From version 7, `swapnotes.go` and `lostswaps.go` in `internal/catalog/storage` have these rules.

- A swap waits for no host. If files use the bundle, its staged copies stay for the moment, and are not placed.
- In the background the leader writes a sealed *note* of the swap to 30 hosts, and to 30 more for each second that passes. Once 21 have it, the copies go.
- While a bundle that was staged before the last gap cannot be read, the leader asks the hosts for notes. `RedoSwap` inherits the packs, the usual search adopts their pieces, and
  a further `RedoSwap` swaps the patch in. Ten shards are enough. The note also has the packs of intermediates, whose swaps may be lost too.
- Disks from just after the commit may lack a plain base that is newer than it. Such a bundle is placed plain too, for the grace.
- A cleanup pass deletes a note once its pack is gone, or it has outlived the grace.

**A first attempt**, `07af0086`, was taken back. It wrote the note before the swap, so swaps failed while hosts stalled. It had no spare hosts, and it pruned notes
only after a backup, so the storms found bytes on the hosts of an empty hub.

**Not chosen.** Deriving the pack's key from the old generation's is not enough: opening a shard also takes the pack's lengths and digest.
Always placing the plain bytes would take the hosts' bandwidth that patches save.

**Left.** Swaps made before version 7 have no note. Notes are not repaired or drained, so one is lost if all its 21 or more hosts leave within the grace. If the old catalog
deletes or patches the base before the pack's hosts return, only a later backup has the file.

**Cost.** A pack that replaces staged bundles of recorded files takes about 30 more small writes and one more command. Pushes that arrive as patches write none.
While fewer than 21 hosts take writes, the plain copies keep their room in staging beside the pack. Each cleanup pass lists each host once more. None of this was timed.

**Tests.** `TestControlDisksFromBeforeASwapKeepTheFile` replaces `TestControlDisksFromBeforeASwapDeleteNoPackAndNameTheFile`, which demanded the loss.
`TestASwapFreesThePlainCopiesOnlyOnceTheHostsHaveItsNote` and `interleave/lostswaps_test.go` have the rest.
`TestAStockDownloadSurvivesASwap` and `TestAManifestThatASwapOvertakesIsAccepted` need the plain bytes gone, and stalled all hosts to keep them staged. That now keeps the plain copies too,
so they cut the stagers off from the hosts instead, and wait until those copies have gone. Their checks are the same.

My first version still placed the plain bytes when the swap came at the start of their placement. `TestAVersionLargerThanStagingReachesTheHostsAsPatches` showed that.
