# A push committed on hosts known to be down, if its user's other job had committed the file first

**Found by** a model, as an independent tester. One job sent a file, and a second job of the same user committed it by its hash. Ten hosts died. The first job's commit succeeded on 20 shards, and 11 more losses made the file unreadable.

**Cause.** A file's record marks the bundles that an upload has sent. [Version 6](twin-commit-ended-the-top-up.md) guessed that a commit by the only uploader was that upload's, and cleared the marks.

**An attempt that failed.** `3f4e2b81` let no commit clear the marks, so that they stayed for a week. `TestABundleThatIsNotSentMayCountTwentyAbsentHosts` then failed:
in that week, any commit that names the file again waits for a top-up while a host is down, and can be refused. That is plain use, so the change was taken back.

## An attempt, taken back

In f42b8ee5 the wait went on for a week, for every commit that claimed an upload, since a commit does not say which upload it follows. The script passed.
But then the next push of a folder with an unchanged file waited for a top-up whenever one of that file's hosts was down, which on flaky hosts is most of the time. `TestAPushWhileHostsAreDownKeepsWhatItSends` failed on that.
We judged it worse than the bug, in which the absent hosts count among the 20 that may be lost.

## The fix, for the stock client

To the file's record, the sender's commit looks just like that of a later push which reuses the file. But the stock client announces its paths before it sends anything, and from version 7
the catalog keeps that. So the rule is: a bundle that was first saved after a push announced its path counts as one that the push has sent. A later push announces later, and waits for nothing.
The newest announcement of a path counts, so one that was given up has no effect.

Before each try of a commit, the gateway asks for such bundles that count hosts which are down, and has those shards given up. The commit's ordinary check then waits for the top-up.

| Option | Why not |
|---|---|
| Keep the marks while the user has any older announcement open | Every push that was given up would bring back the wait of a week |
| Keep the ended marks in the record, and judge by them in the commit | Every file's record grows, and the preparation and the search for weak bundles need to know whose commit it is |

**Cost.** Each commit of the stock client that names a stored or large file makes one more query, which reads nothing while no node is down. Otherwise it reads a row for each bundle.
A push also waits for a top-up of a file that it did not send, if another push first saved that while it ran.

The commits of `datasets` got a stage of their own in [another fix](a-dataset-without-a-card-stayed-unfinished.md), and this rule at first missed them. That is mended.

The next tester, a model, found a regression: while under 30 hosts and under 3 stagers were up, a push that only reused such bytes hung, and so did later ones. No top-up is now demanded in that state.
A first try asked the gateway's roster, which was older than the catalog's word, so it is now fetched again.

**Still open.** Other clients and buckets announce nothing: `test/known/storage/unannounced_push_misses_its_top_up.py`. Nor are the query and the commit one step, so a host that is found down between them is missed.

**Test.** `TestAPushWaitsForATopUpOfWhatItsUsersOtherJobSavedAfterItBegan`, which has a case for that, and whose last two cases are the plain use that the earlier attempts broke.
