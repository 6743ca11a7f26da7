# A full log ended a follower

**Found by** a model, as an independent tester.

**How it showed.** With its standard output on a full disk, a follower switched its files and exited before the reload.

**Cause.** Any failure to print the result ended it.

**Fix.** It says so on standard error and goes on. A broken pipe still ends it, since its reader has gone.

**Test.** `TestAFollowerThatCannotPrintStillReloads` in `test/e2e`.
