# A push committed on hosts known to be down, if its user's other job had committed the file first

**Found by** a model, as an independent tester. One job sent a file, and a second job of the same user committed it by its hash. Ten hosts died. The first job's commit succeeded on 20 shards.

**Cause.** A file's record marks the bundles that an upload has sent. [Version 6](twin-commit-ended-the-top-up.md) guessed that a commit by the only uploader was that upload's, and cleared the marks.

**Fix.** From version 7 that commit only narrows the wait. For a week, any commit that names the file as an upload needs its sent bundles whole on nodes that are up.
Copies, renames and merges, which claim no upload, go on as before.

**A first attempt** kept the marks for every commit. It was taken back, since a rename then needed a top-up.

**Cost.** In that week, a push of the same file to the same repository, or a copy within a bucket, waits for a top-up if one of its hosts is down. The hub cannot tell it from the
sender's commit. Like an upload, it gets a 503 if nothing has room for that. While a node is down, such a commit judges a large file in one command.

**Test.** `TestTheSendersCommitWaitsAlthoughItsUsersOtherJobHasCommittedTheFile`.
