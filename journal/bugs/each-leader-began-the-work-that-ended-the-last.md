# Each leader began at once the work that had ended the last

**Found by** a model, as an independent tester, with [a batch in a bucket](a-bucket-batch-exhausted-each-leader.md).

**Cause.** Only the leader's memory knew what it was working on. So one mistake in recoding, or in a cleanup pass, took the quorum within seconds.

**Fix.** `Tenure.Warily` notes in the catalog that some work begins, and takes the note away when it ends, also after losing the lead. A leader that finds such a note waits five minutes
before it begins that work, and twice as long after each further death. Each repository's recoding is one such work, so the others go on. So is a pass that nobody asked for.
With only this fix, that batch ended one leader, and the hub went on answering.

**Left.** The work is put off and not given up, since most leaders die for other reasons. Repair, audits and backups never wait: they keep files safe.

## Cost

Two more commands for each piece of work, and a new table, from cluster version 7. A leader that is killed or stopped during the work delays it by five minutes, or until `granary gc`.

## Tests

`TestWorkInWhichLeadersDiedWaitsLongerEachTime`.
