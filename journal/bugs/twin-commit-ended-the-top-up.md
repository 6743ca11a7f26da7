# A push committed on hosts known to be down, if a colleague had committed the same file first

A tester, which is a model, had two users send one new file. One committed, ten hosts died, and the other's commit succeeded with 20 shards.

**Cause.** A file's record marks the bundles that uploads have sent, and anybody's commit cleared the marks.

**Fix.** From version 6, a commit clears them only if there was one upload, and the commit is by its user. Otherwise they stay for a week.

A list of users would miss two jobs with one token. A count of uploads would be thrown off by every repeated request or commit.

**Cost.** For a week after a file was sent twice, or was sent and abandoned, a commit that names it waits for a top-up if one of its hosts is down. Other files that reuse its chunks do not.

**Left.** If one job sends a file, and another job of the same user commits it without sending it, the marks still go. A commit does not say which upload it follows.

**Test.** `TestAnotherPushsCommitDoesNotVouchForSentBytes`.
