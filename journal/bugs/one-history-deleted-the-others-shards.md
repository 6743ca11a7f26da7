# Restoring one history deleted a file of the other

**Found by** a model, as an independent tester of the sixth release.

**How it showed.** Backup A saw an upload staged whole. It then became a patch, and backup B followed. The operator restored A, whose history placed the plain bytes,
committed them and took backup C. Restoring B then deleted those shards, with no `gc` or `give-up`, so the file was lost in C.

**Cause.** A catalog spared only generations whose numbers it had skipped. B had issued this one and dropped it, so it took every piece of it for its own garbage.
But a history that goes on from an earlier backup still has the generation.

**Fix.** Until `give-up`, a piece of a generation that the catalog lacks also stays if lost commands wrote it, or if it is older than the last restore or accepted loss
(`IsUnclaimedPiece`). Drains wait for the same pieces. That is the leader's rule, so it holds at version 6 too. From version 7 the catalog also inherits such a
generation from the other history's backup, if that history wrote to it, so its shards are repaired.

**The same mistake elsewhere.** After a gap, the catalog forgot any backup that half of the hosts lacked, and then pruned it from the others. It now forgets none while ten
hosts are silent. This came from reading and was not shown on a cluster: every host that is up gets each index, so it takes hosts that were away when the backup was taken.

**Left.** A dropped generation to which the other history wrote nothing is kept, but not repaired.

## Cost

Strays from before a restore keep their room until `give-up`, and `status` counts them with those of lost commits. If ten hosts are silent during the search,
a backup that lost commits deleted stays listed, with a warning, until it expires.

## Tests

`TestPiecesOfADroppedGenerationStayUntilTheOtherHistoryIsGivenUp`, `TestADroppedGenerationIsInheritedIfTheOtherHistoryHasWrittenToIt` and `TestASearchForgetsNoBackupThatSilentHostsMayHave`.
