# A catalog deleted the staged copies of another history

**Found by** a tester, which is a model.

**How it showed.** Two ways, each of which left an acknowledged file with 9 shards and no copy.

- After a restore on new machines, the old control nodes got their power back. Their leader deleted the restored hub's new uploads every 2 s.
- A restored catalog ran for 5 s, and the operator went back to the original folders. An upload that was staged at the stop was gone.

**Cause.** Pieces with a number that the catalog had skipped were spared on hosts, and deleted on stagers so as not to fill staging.

**Fix.** They stay on every node until `give-up`. Looking for the same mistake found two more.

- An upload that was open when the backup was taken has a number that the restored catalog did issue, so its pieces were deleted on hosts too. The catalog now
  records its last restore or accepted loss, and such a generation is unclaimed. After a mere power cut it is not, or every power cut would need `give-up`.
- Old control nodes may run the fourth release, which still deletes. A restore raises the version, so a stager refuses deletes from a caller that does not support it.

Fencing by the highest term was rejected. It does nothing for the second case, and would lock the original folders out after a restore.

**Cost.** What was staged when commits were lost holds its room until `give-up`, so after a large backlog uploads may be refused until then.
`granary status` names the stagers and the command. There is one new row, from version 5.

**Tests.** `TestStagedCopiesOfAnotherHistoryStayUntilItIsGivenUp` and `TestAnUploadThatAPowerCutInterruptedLeavesNothingStaged` in
`internal/catalog/interleave`, and `TestOnlyACallerOfTheClustersVersionDeletesPieces` in `internal/node`.
