# Any file existed under a name with no owner

**Found by** an independent tester, which is a model.

**How it showed.** `has_file("gpt2", "model.safetensors")` of `transformers` was true of a mirrored model that lacks the file.

**Cause.** The mirror redirected such a name to `/-/gpt2/...` before it looked, and `has_file` takes a redirect for a yes.

**Fix.** A HEAD of a file is redirected only if the file exists. Otherwise it gets the answer that it would have got after the redirect. That costs such a HEAD a second lookup.

**Not chosen.** Answering every HEAD in place. A download's cookies are kept for the path that has `-`, so its HEAD would come without them.

**Test.** `TestAHeadWithNoOwnerIsRedirectedOnlyIfItsFileExists` in `gateway/mirror`.
