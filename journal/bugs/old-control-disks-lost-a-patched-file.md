# Old control disks lost a file whose commit they had, if it became a patch afterwards

**Found by** the model that wrote patches, which added an exception to guarantee 1. Another model, as an independent tester, showed it on a cluster.

**How it showed.** A file was committed while staged, and the control disks were copied. The hub then stored it as a patch. Started from the copies, it had the
commit, and the download got 503. A plain file survived the same steps.

**Cause.** The swap freed the staged copies, and only that command had the pack's key and the patch's row.

**Fix.** `internal/catalog/storage/lostswaps.go` has the rules, which begin at version 7.

- Before it proposes such a swap, the leader writes a sealed *note* of it to 30 hosts, and waits for 21. Without those it refuses the swap, and the bundle is placed plain.
- While a bundle that was staged before the last gap cannot be read, the leader asks the hosts for notes. `RedoSwap` inherits the pack, the usual search adopts its pieces, and
  a second `RedoSwap` swaps the patch in. Ten shards are enough. The old generation stays unless the patch is safe.
- Disks from just after the commit may lack a base that is newer than it. Such a bundle keeps its plain generation for the grace, as it does for a backup.
- The pack's upload may be open on the old disks, which made its pieces strays. They now stay until the bundles staged before it have been found readable.

**Not chosen.** Deriving the pack's key from the old generation's, as the tester proposed, is not enough: opening a shard also takes the pack's lengths and digest, and
a pack has up to 64 members. Always placing the plain bytes would take the hosts' bandwidth that patches save, just when the hub is busy.

**A wrong first try** took the hosts from a roster that it had not refreshed, and so refused every swap. The tester's script passed, because the file was then plain.
A copy of the script now demands the patch.

**Left.** Swaps made before version 7 have no note. Notes are not repaired or drained, so one is lost if all its hosts leave within the grace. If the old catalog
deletes or patches the base before the pack's hosts return, only a later backup has the file.

## Cost

Each pack that replaces staged bundles takes 30 more small synced writes, from the leader, and waits for 21 of them. Pushes that arrive as patches write none.
A note takes at least 4 KiB on each of its hosts, and goes with the first backup after the grace. None of this was timed.

## Tests

`TestControlDisksFromBeforeASwapKeepTheFile` replaces `TestControlDisksFromBeforeASwapDeleteNoPackAndNameTheFile`, which demanded the loss.
It still waits for a stalled placement's plain shards to be discarded, which wastes writes and loses nothing. `interleave/lostswaps_test.go` has the catalog's side, in random orders.
