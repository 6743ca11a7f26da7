# `control backup` failed just after the control nodes started

**Found by** a run of the whole suite, in which `TestControlDisksFromBeforeACompactionCostNoFileForGood` failed once with "the hosts must first be
asked which backups they have".

**Cause.** A backup reads whether the hosts need searching, searches them, and then begins. A new leader answers that read before its first command has
left the gap that calls for the search. The backup's own first command then came after the gap, and was refused. A search that too few
hosts answered, because they were still starting, failed the command too.

**Fix.** In both cases the backup searches again, for up to 30 s.

**Cost.** With most hosts away after a start, the command fails after 30 s and not at once.

**Test.** `TestABackupWaitsForTheSearchAfterAGapThatItDidNotSee` in `control/backup` leaves the gap between the read and the command.
