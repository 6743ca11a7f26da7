# One tag that the source could not serve stopped a whole import

**Found by** a tester, which is a model. The source had lost a file of an old tag, and neither `main` nor any other tag arrived.

**Cause.** The first commit that failed ended the run, before any ref was set.

**Fix.** The other commits and their refs arrive, and the error names the refs that did not. After three commits in a row that got no answer only `main` is still tried, since each such failure takes minutes.

At first it also went on after losing a race for the work branch, and a tester showed that two overlapping imports could then both fail. The loser stops at once.

**Test.** `TestImportLosesNoCommitAndNoTag`.

**Cost.** An import with a bad tag does all its other work before it fails.
