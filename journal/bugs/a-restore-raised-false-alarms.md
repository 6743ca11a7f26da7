# A restore raised false alarms

**Found by** two models, as independent testers.

**How it showed.** After the restore of a backup from before a cleanup pass, `status` listed all 30 sound hosts for bad pieces. After the restore of one
that was taken during an upload of weights, it said "At risk" and showed a backlog, although every file was whole.

**Cause.** The restored catalog listed pieces that the lost commands had rightly deleted. Trials allowed for that, but the counts of bad pieces did not.
A staged bundle with no copies and no file counted as exposed until cleanup deleted it, a grace later.

**Fix.** After a restore or an accepted loss, an older piece is marked as before, but is not held against its node until that has been searched once.
A staged bundle that cannot be rebuilt and that no file uses counts as neither exposed nor staged.

**Cost.** A piece that a host really lost before that first search is repaired, but is not counted as bad. A power cut excuses nothing.
At first this [excused corrupt pieces too](a-restore-excused-corrupt-pieces.md).

**Tests.** `TestAHostIsNotBlamedForWhatLostCommandsMayHaveDeleted` and `TestAStagedBundleThatIsGoneAndThatNoFileUsesIsNeitherARiskNorABacklog`.
