# Making room took a snapshot that was in use

**Found by** reading. A reload command that is stopped or fails may have taken effect all the same. `--keep` allowed for that by removing nothing. Making room did not: it spared only the last snapshot
that was known to be loaded, so a full disk could cost the model's server its files.

**Fix.** Both now have one rule: a snapshot stays if it has been live since the last reload that succeeded. The record holds that time and not a commit, since a rollback makes the same commit live again.

**Cost.** While every reload fails, snapshots pile up, and a pull may then fail for lack of room. [A later fix](follower-removed-a-snapshot-in-use.md) lets them go as a last resort.

**Test.** `TestSnapshotsThatMayBeInUseOutlastFailedReloadsARollbackAndAFullDisk`. The test that it replaces expected the loss.
