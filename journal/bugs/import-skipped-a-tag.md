# An import left out a tag named `imported/NAME`

**Found by** a tester, which is a model. With the tags `v1` and `imported/v1`, it brought one and exited 0.

**Cause.** The prefix was stripped whether or not a commit id followed.

**Fix.** It is stripped only before an id. A tag whose name could also mean a branch is resolved as `refs/tags/NAME`.

**Test.** `TestImportLosesNoCommitAndNoTag`.

**Cost.** None.
