# Half an upload looked whole in a duplicate, and after an undo

**Found by** a reviewer, which is a model.

**How it showed.** A commit from the middle of an `hf upload` lost its mark if the repository was duplicated, or if the commit was reclaimed and then brought back by an undo.
Followers would then have taken its mix of old and new shards.

**Cause.** The mark has a table of its own, and only the commit's row was copied or saved.

**Fix.** The mark goes wherever its commit goes.

**Test.** `TestHalfAnUploadStaysUnfinishedInADuplicateAndAfterAnUndo`.
