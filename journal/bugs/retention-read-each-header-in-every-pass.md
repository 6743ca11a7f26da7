# Retention waited for hosts, and a dry run hid that

**Found by** a model, as an independent tester of the first new rule.

**How it showed.** While hosts hung, a pass waited 30 s for each repository. While they failed, `--dry-run` said that nothing would go, and the next pass purged three checkpoints.

**Cause.** Every plan had the headers read again, and gave up for each repository by itself. A file that could not be read made its upload incomplete, in a dry run too.

**Fix.** The gateway has the catalog keep what it finds, for as long as the file has a record. A pass waits 10 s once, and then 1 s for each repository.
A dry run fails, and names the file, if reading it might have let more go.

**Tests.** `TestAFindingThatIsKeptIsNotReadAgain`, and the testers' two scripts.

**Costs.** One row for each file that has been examined, from version 7. A finding of over 32 KiB is not kept. A file that takes over 10 s to examine keeps its upload from counting.

**Not done.** Files are examined when a plan first needs them, not when they arrive. A release still reads the headers itself, unless it is prepared or a rollback.
