# A reader could not open a pull request with the JavaScript client

**Found by** a tester, which is a model. With a large file, the client got a 403 that told it to open a pull request, which it was doing.

**Cause.** The client takes its Xet token from an LFS batch, and refreshes it at once. The batch's URL for that lacked `create_pr`, without which a reader is refused.

**Fix.** A reader's batch gives that URL with `create_pr=1`. It grants nothing new, since the batch itself gives the same token.

**Cost.** None.

**Test.** `TestAReaderCanRefreshTheTokenFromAnLFSBatch` in `gateway/hub`.
