# One index that the key could not open ended all backups

**Found by** a tester, which is a model.

**How it showed.** A cluster was founded again, and its key was rotated before the hosts were added. After the next power cut it took no backup ever again.

**Cause.** The search after a gap failed while over 20 hosts listed an index that had not opened. That is right for a fault that passes, but a retired key is for good.

**Fix.** An index does not hold up the search once over 20 hosts, or all that list it, have given a whole copy that does not open. Its pieces stay,
since its id is another catalog's or is unclaimed.

**What is left.** `retire` asks only hosts that are added and answer, which `docs/keys.md` now says. `status` does not name an index that does not open. A restore does.

## Cost

None.

**Test.** `TestIndexesOfOtherKeysHideNoBackupAndHoldUpNoSearch` in `internal/control/backup`.
