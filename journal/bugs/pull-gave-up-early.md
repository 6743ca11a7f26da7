# A pull under way gave up after 30 s

**Found by** a tester, which is a model. It happened when an outage began just as the pull asked about its local files.

**Cause.** That answer is optional, so it has little patience. But only a status of 500 or more was forgiven, and not a broken connection.

**Fix.** Every passing failure is forgiven, and the next request waits for the hub.

**Cost.** Such a pull may reuse fewer local bytes.

**Test.** `TestAnOutageWhileAskingAboutLocalFilesDoesNotEndAPull`.
