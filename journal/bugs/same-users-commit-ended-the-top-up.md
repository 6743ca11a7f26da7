# A push committed on hosts known to be down, if its user's other job had committed the file first

**Found by** a model, as an independent tester. One job sent a file, and a second job of the same user committed it by its hash. Ten hosts died. The first job's commit succeeded on 20 shards, and 11 more losses made the file unreadable.

**Cause.** A file's record marks the bundles that an upload has sent. [Version 6](twin-commit-ended-the-top-up.md) guessed that a commit by the only uploader was that upload's, and cleared the marks.

**An attempt that failed.** `3f4e2b81` let no commit clear the marks, so that they stayed for a week. `TestABundleThatIsNotSentMayCountTwentyAbsentHosts` then failed:
in that week, any commit that names the file again waits for a top-up while a host is down, and can be refused. That is plain use, so the change was taken back.

**Still open.** A commit must say which upload it follows. The stock client's step cookies might carry that, but were not tried.

## An attempt, taken back

In f42b8ee5 the wait went on for a week, for every commit that claimed an upload, since a commit does not say which upload it follows. The script passed.
But then the next push of a folder with an unchanged file waited for a top-up whenever one of that file's hosts was down, which on flaky hosts is most of the time. `TestAPushWhileHostsAreDownKeepsWhatItSends` failed on that.
We judged it worse than the bug, in which the absent hosts count among the 20 that may be lost.
