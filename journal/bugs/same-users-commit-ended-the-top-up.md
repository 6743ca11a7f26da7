# A push committed on hosts known to be down, if its user's other job had committed the file first

**Found by** a model, as an independent tester. One job sent a file, and a second job of the same user committed it by its hash. Ten hosts died. The first job's commit succeeded on 20 shards, and 11 more losses made the file unreadable.

**Cause.** A file's record marks the bundles that an upload has sent. [Version 6](twin-commit-ended-the-top-up.md) guessed that a commit by the only uploader was that upload's, and cleared the marks.

**An attempt that failed.** `3f4e2b81` let no commit clear the marks, so that they stayed for a week. `TestABundleThatIsNotSentMayCountTwentyAbsentHosts` then failed:
in that week, any commit that names the file again waits for a top-up while a host is down, and can be refused. That is plain use, so the change was taken back.

**Still open.** A commit must say which upload it follows. The stock client's step cookies might carry that, but were not tried.
