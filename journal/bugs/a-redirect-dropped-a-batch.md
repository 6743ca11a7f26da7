# A client with the library's hook and no redirects loses its writes to a bucket

**Found by** the model that wrote [the fix of late batches](a-batch-came-twice-or-late.md), as a hole in it. The sixth release kept these writes. It is still open.

**Cause.** A batch's first try gets a 307 and is not applied. The library takes a redirect that it does not follow for success. Such a client sends the same bytes as the default one, and reads a 307 in the same way.

**An attempt, taken back.** In d87360bb a batch was judged at its first try until its process had followed a redirect, and the 307 came after it had landed. A try that might be late got a 429, which either kind of client repeats.

- An independent tester, which is a model, showed that the late first batch of a killed process then overwrote or deleted another user's newer file. That takes only the default client and an ordinary fault, where the old bug takes a private function.
- Each `hf cp` to a path that its user had lately changed waited a second and logged two warnings.
- A client without redirects still lost a batch that was overtaken twice.

Doubting every first try whose path anybody has lately changed would close the first hole, and widen the second cost. We did not try that.

**Test.** `test/known/buckets/batch_is_dropped_without_redirects.py` is expected to fail.
