# A commit got a 503 as its gateway stepped aside

**Found by** reading, as a cost of [an earlier fix](a-gateway-without-stagers-kept-taking-pushes.md). The reader is a model.

**How it showed.** Six stock clients committed text files through HAProxy while one gateway lost the stagers. 3 of 406 commits failed.

**Cause.** The gateway refused the commit's files with an error that is safe to retry, but the client sends a commit only once.

**Fix.** The gateway reads the rest of the body and answers 307 to the same URL. Nothing has been committed, so the second request is no repeat. The same fault then failed none of 382 commits, by 0.36 and the current client.

**Left.** Other clients still get the 503, since some take a redirect that they do not follow for success.

## Cost

The body is sent again. A client that knows only that gateway sends it up to 31 times, 5 s apart, before it fails.

**Test.** `TestAGatewayWithoutStagersSendsTheStockClientsCommitBack`.
