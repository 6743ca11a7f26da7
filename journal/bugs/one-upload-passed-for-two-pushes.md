# One upload passed for two pushes

**Found by** an independent tester, which is a model. One of our own fixes had caused it.

**How it showed.** One `hf upload` of a model, its adapter and 300 other files made two commits. Its release was refused, since the adapter was older than the model.

**Cause.** A file's age was that of its commit.

**Fix.** A commit records the upload that it belongs to, if that takes several. No file is older than another of its upload. A release makes one more query for that.

**Tests.** `TestTheCommitsOfOneUploadAreOnePush` in `gateway/pullapi`, and three cases of `TestOutdatedNamesOnlyOldWeightsThatALoaderWouldUse`.

**What is left.** Such an upload still takes `--force` if it was made before version 7, or has been squashed, or was stopped between the two files and run again. Nothing then shows that they belong together.
