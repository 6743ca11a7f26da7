# A mirror gave the date of its import

**Found by** a model, as an independent tester.

**How it showed.** `model_info(...).last_modified` was the time at which the model was first read here.

**Cause.** The mirror did not keep the date that the upstream gives.

**Fix.** From version 7 it records that date for each branch and tag, at every check.

**Test.** `TestWhatIsNotMirrored` in `test/e2e`.

**Left.** Each file's last commit, and the commit that a follower reports, are still the import's. I did not try either: the first needs the upstream's history, and the second a translation in the held request, the watcher and the status.
