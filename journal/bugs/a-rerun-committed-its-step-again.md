# Ranks that were run again committed their step again

Two models found this, as independent testers. After retention had purged step 100, or after its name had been used for other bytes, a rerun of its ranks made a new commit.
That took `main` back, and the next cleanup purged the newest step.

## Cause

A part counted as a repeat only if the name's last commit still had its files, and only for a day.

## Fix

Each step's commit is recorded under a digest of its name, parts and patterns, for as long as the repository lasts (`parts/repeats.go`). A complete step with a known digest commits nothing.
Its ranks get the first id. If that commit or a file has gone they are refused, since exit 0 would say that the files are saved.

A row for each part would let one rank be answered alone at any time. It was not built: that is up to 1,024 rows a step, and a new step made of old parts would never be committed.

Each `granary push` now leaves a row of about 60 bytes. A job that reuses a name to go back to earlier bytes must choose another.

`TestAStepThatIsRunAgainIsNeverCommittedAgain` tries a purge, a reused name and expiry, in every combination.
