# A rollback waited for the files that it dropped

**Found by** a tester, which is a model, in [an earlier fix](pull-deleted-another-branchs-file.md).

**How it showed.** The hosts could not give the newer release. Rolling a folder back took 103 s for 24 files, though it needed no byte.

**Cause.** The pull asks whether the hub still serves each file that it would delete, eight at a time, and each question was retried for 30 s.

**Fix.** After the first question with no answer, the other files are set aside unasked. A single short try was rejected: a passing 503 would set aside a whole model on every server.

**Cost.** One wait of 30 s remains. Files that the hub could have served may be set aside with the others.

**Test.** `TestAHubThatCannotAnswerIsNotAskedAboutEveryFile`.
