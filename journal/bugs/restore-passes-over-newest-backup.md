# A restore passed over the newest backup at random

**Found by** a tester, which is a model.

**How it showed.** The hosts held three or more indexes that the key did not open. A restore then took an older backup and exited 0, or found none.

**Cause.** `openIndexes` skipped a host after three failures, and took the indexes in random order. An index of another key was a failure of every host.
The restore also dropped the list of unread indexes, and so did a key's retirement.

**Fix.** A host's allowance is now time. Failing to answer costs a third of it, as before, and a copy that does not open costs what it took, and at
least a 300th. Indexes that most hosts list come first, and one is given up after 30 useless copies. A restore names each unread index that many hosts
list. Without `--backup` it refuses if that may be newer and may yet open. `retire` fails in the like case.

| Option | Verdict |
|---|---|
| Count a failure only if another host gives that index | Rejected. A host could make up thousands of indexes for free. |
| Refuse also for an index that was read and does not open | Rejected. No retry helps, and the thief of a retired key could block every plain restore. |

## Cost

Each mending reads up to 30 copies of every index that does not open. It was up to three reads for each host.

**Tests.** In `internal/control/backup`: `TestIndexesOfOtherKeysHideNoBackupAndHoldUpNoSearch`, `TestAHostThatMakesUpIndexesIsSoonSkipped`
and `TestARestoreDoesNotPassOverANewerBackupThatItCannotRead`.
