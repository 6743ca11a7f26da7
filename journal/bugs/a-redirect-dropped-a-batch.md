# A client with the library's hook and no redirects lost its writes to a bucket

**Found by** the model that wrote [the fix of late batches](a-batch-came-twice-or-late.md), as a hole in it. The sixth release kept these writes.

**Cause.** A batch's first try got a 307 and was not applied. The library takes a redirect that it does not follow for success. Such a client sends the same bytes as the default one.

**No redirect can make it raise.** In 1.32 and 2.10, `hf_raise_for_status` returns on any 3xx. Both kinds of client read the body, so a broken one fails both. A malformed `Location` fails only the kind that follows it.

**An attempt, taken back.** In d87360bb a batch was judged at its first try until its process had followed a redirect, and the 307 came after it had landed. A try that might be late got a 429, which either kind of client repeats.

- An independent tester, which is a model, showed that the late first batch of a killed process then overwrote or deleted another user's newer file. Only the sender's own receipts were searched.
- Each `hf cp` to a path that its user had lately changed waited a second and logged two warnings.

**Fix.** That attempt, with a rule for first tries (`buckets/firsttries.go`): one lands only if nobody has changed its paths since it can have been sent, or in the last day.
It was sent after its files were uploaded, so a file's record now has the command that made it. A listing's cookie shows the same for deletions and copies. So `hf cp` and `hf sync` of new contents do not wait.

**Cost.** A process's first batch waits a second, and the client logs two warnings, if a path has changed in the last day and nothing shows the batch to be newer. That is `hf buckets rm` of one such file, or
`hf cp` of contents that the bucket had before the change. Behind a proxy that strips cookies, such a batch fails. Each file's record is about 10 bytes longer.

**What is left.** If the same user writes one of the paths again during that second, the next try gets a 307 before it has landed. More 429s would refuse ranks that all write one path, since the client repeats only five times.
Letting it land would let a late try undo its user's newer file. `test/known/buckets/overtaken_batch_is_dropped_without_redirects.py` is expected to fail.

**Tests.** `TestABatchLandsThoughAClientWithTheHookFollowsNoRedirect`, `TestABatchHasLandedWhenAProcessThatFollowsNoRedirectGetsOne`, `TestAFirstBatchWaitsOnlyIfItMayBeOlderThanItsPaths` and `TestAFirstTryUndoesNoChangeFromAfterItMayHaveBeenSent`.
The five cases of `TestABatchThatComesTwiceOrLateUndoesNothing` now begin with another batch, so that the try which breaks is still the one that is judged. Five new cases break the tries of a first batch.
