# The slower of two imports moved `main` back

**Found by** a tester, which is a model. Both exited 0, and `main` served the older files.

**Cause.** A branch was moved from whatever head it had at the end, even one that was made after this run had read the source.

**Fix.** The branches are read before the source is, and moved only from those heads. Otherwise the run starts again, up to twice. Just leaving the branch would be wrong when the other run had read the source first.

**Cost.** One more request for each repository.

**Test.** `TestImportLosesNoCommitAndNoTag`.
