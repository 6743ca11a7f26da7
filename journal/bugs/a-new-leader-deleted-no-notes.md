# A new leader deleted no notes

**Found by** the end of two storms, which waited in vain for the hosts' disks to be empty. Only notes of swaps were left, a few hundred bytes each. This round had added those.

**Wrong guesses.** That the catalog took their packs for unclaimed. `control give-up` did make them go, but probably only because it takes a backup.

**Cause,** by reading. The backup writer lists the hosts only when it asks to. Every use of that list asked first, except the pruning of notes. So a leader that had written no note or backup knew no hosts.

**Fix.** Pruning asks too.

**Test.** It has none of its own. The storms' ending shows it if the last bad day changes the leader. A short storm that had been stuck once then passed three times, which may be chance.
