# A push committed on hosts known to be down, if its user's other job had committed the file first

**Found by** a model, as an independent tester. One job sent a file, and a second job of the same user committed it by its hash. Ten hosts died. The first job's commit succeeded on 20 shards, and 11 more losses made the file unreadable.

**Cause.** A file's record marks the bundles that an upload has sent. [Version 6](twin-commit-ended-the-top-up.md) guessed that a commit by the only uploader was that upload's, and cleared the marks.

**Fix.** From version 7 no commit clears them. They stay for a week after the last upload, as they did already for a file that was sent twice.
A large file's preparation now drops expired marks too, or its commit would have to judge every bundle in one command.

**Test.** `TestSentBytesAreNotCommittedOnHostsThatWentDownSince`. Its last step demanded that the user's second commit succeed with 20 hosts down. The hub cannot tell that from the tester's case, so the step now demands a top-up.
`TestANewFileMayReuseABundleOnAbsentHosts` and `TestTheMarksOfUploadsThatNeverCommitLastAWeek` guard the other side. The expiry in a preparation has no test of its own.

**Cost.** For a week after a file was sent, a commit in that repository which names it again, such as a rename or a merge, waits for a top-up if one of its hosts is down. Like an upload, it can be refused if nothing has room for that.
Other files that reuse its chunks do not wait. Its row keeps a time, and a bit for each bundle.
