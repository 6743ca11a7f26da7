# A client with the library's hook and no redirects lost every write to a bucket

**Found by** the model that wrote [the fix of late batches](a-batch-came-twice-or-late.md), as a hole in it. The sixth release kept these writes.

**Cause.** A batch's first try got a 307 and was not applied. The library takes a redirect that it does not follow for success. Such a client sends the same bytes as the default one, and reads a 307 in the same way.

**Fix.** Until a process has followed a redirect, its batch is judged at the first try, and the 307 comes after it has landed. If the try may be late, it gets a 429, which either kind of client repeats.

**Tests.** `TestNoBatchIsDroppedThoughAClientWithTheHookFollowsNoRedirect`. `TestABatchThatComesTwiceOrLateUndoesNothing` has two new cases, which break the try after the 429.

**Cost.** A process whose first batch changes a path that its user has lately changed waits a second, and logs two warnings. That includes each such `hf cp` and `hf buckets rm`.
A late request and a new one from a client without redirects are the same bytes, so only a retry tells them apart. A client without redirects pays that for each such batch, and gets one 412 for a batch that it has sent before.

**What is left.** If the user writes the path again during that second, the try after the 429 gets a 307, which such a client takes for success. More 429s would starve a default client beside a busy writer.

**Wrong guess.** The try after the 429 was overtaken again, since only commits told the catalog what their cookies had seen. The new test showed that.
