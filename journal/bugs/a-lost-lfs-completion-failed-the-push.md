# A 0.36 push without Xet failed if its gateway died while it completed a file

**Found by** a tester, which is a model.

**How it showed.** `hf upload` exited 1 behind HAProxy, though no commit request was lost (`lost_lfs_completion`).

**Cause.** That client does not repeat the completion of an upload in parts, and HAProxy did not have it repeated, although a second one changes nothing.

**Fix.** The completion is a step of a push, and is redirected to itself when no gateway answers. The tester suggested adding it to the steps of old clients. That would not
have matched, because 0.36 does not name itself in this request. So the rule goes by method and path alone.

## Cost

A completion passes through HAProxy twice.

## Tests

`TestHAProxyHasTheCompletionOfAnUploadRepeated` in `test/e2e`.
