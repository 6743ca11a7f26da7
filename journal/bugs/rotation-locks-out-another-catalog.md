# A key rotation locked out the backups of an earlier cluster

**Found by** a tester, which is a model.

**How it showed.** After founding again and rotating the key, `control restore --backup ID` said that there was no such backup, half the time.

**Cause.** A retired key opens only backups up to the catalog's last number, so that a thief cannot seal a newer one. Another catalog's numbers are
random, and so are higher half the time.

**Fix.** `retire` asks the hosts for the backups above that number, and the retired key names each, with the catalog that it is of.

Raising the limit to the highest id was rejected: it would let the old key seal every backup that this catalog has yet to take. Naming the
id alone would let it seal an index of this catalog under the other's id. An index that does not open does not stop the step, or a thief could block it.

**Cost.** `retire` lists the hosts, and is refused if under half of those that have just answered do so. A key that an earlier release retired
names no others. Raising its `last_id` in a copy of the key file opens them.

**Tests.** `TestARetiredKeyOpensTheOtherHistoriesBackupsThatItNames` in `internal/control/backup`, and `TestARotationKeepsAnotherCatalogRestorable` in `test/e2e`.
