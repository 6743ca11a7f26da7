# An import moved `main` back over the user's commit

**Found by** a tester, which is a model. The user committed the same correction that a branch of the source had. Importing that branch reset `main`, with exit 0.

**Cause.** The user's commit had the right files, so it got the `imported/` tag, and any head with such a tag counted as the import's.

**Fix.** A head is the import's only if it has an import's summary. A branch with its own commits and the very files of the source is left alone, with no error.

**Cost.** A branch that an import created at such a commit of the user's is refused by later imports, until the user moves it.

**Test.** `TestImportLosesNoCommitAndNoTag`.
