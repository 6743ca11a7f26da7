# A backup that no host had blocked every drain

**Found by** a tester, which is a model.

**How it showed.** An operator chose between two histories twice. One had meanwhile thinned out a backup that the other had adopted. No host could then be drained.

**Cause.** A kept backup with no index counted as one stuck piece on every host.

**Fix.** A host that answers holds a piece only if it lists one. A silent host may hold one only if the silent hosts and those that list a piece are at least ten,
since fewer could not restore the backup.

**What is left.** The catalog keeps the entry, and `status` truly says that it cannot be restored, until it is given up and expires.
Forgetting it sooner was rejected: hosts that list nothing may only have the wrong disks mounted.

## Cost

None.

**Test.** `TestABackupWithoutAnIndexHoldsOnlyHostsThatMayBeNeededForIt` in `internal/control/backup`.
