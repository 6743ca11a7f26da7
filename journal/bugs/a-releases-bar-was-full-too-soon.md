# A release's bar was full while a server had not begun

**Found by** a tester, which is a model.

**Cause.** The status page measured the finished servers against those that had begun.

**Fix.** It also counts the followers that have not.

**Test.** `TestStatusShowsAReleaseAndItsStragglers`.
