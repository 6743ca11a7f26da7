# A late first batch deleted a file that a colleague had saved again

**Found by** an independent tester, which is a model, in [the rule for first tries](a-redirect-dropped-a-batch.md). The sixth release has the bug too.
A proxy held the batch of a killed `hf sync --delete`. Another user saved the file again with the same bytes, and the batch then deleted it.

**Cause.** The rule read a file's `Seq`, which equal bytes leave alone so that reads by ranges go on.

**Fix.** A bucket's summary has the last command that saved equal bytes at any path. The rule counts that as a change of every file that was written in the last day.

**Options that lost.** A number for each path would be exact, but a path's row is an array in a released format, and a second table would cost every deletion a write. Raising `Seq` would give readers a needless 412.

**Cost.** A first batch that replaces a recent file also gets its one 429 if some other path was saved again after the process's upload or listing. Later tries are judged as before, so none is refused for this.

**Test.** `TestAFirstTryUndoesNoChangeFromAfterItMayHaveBeenSent`.
