# Three uploads were misjudged by their announcements

**Found by** an independent tester, which is a model.

| How it showed | Cause | Fix |
|---|---|---|
| An `upload_large_folder` was stopped, and run again with a file left out. Neither it nor later commits could be released | The second run announces nothing, so its commit waited for the first run's files | Only `--force`, below |
| A commit of that call was released with new labels and old large files | It waited only for what was announced after its own files | It also waits for what was announced since its process's first cookie |
| The first commit of a `datasets` push of 52 shards was released | The library announces each shard by itself, so each commit had all of its announcements | A commit whose summary says `(part 00000-of-00002)` waits for later announcements, and for the card, with which the push ends |

The hub cannot tell a script that announces four files and means to commit two from one that has two more to send. So `granary release --force` now declares a commit whole, and the refusal says so.
Commits that are made on it afterwards are whole too. A release names half an upload before any other reason for `--force`, so that nobody forces one through unawares.

**Tests.** In `catalog/repos/releasing`: `TestALargeFolderWaitsForWhatItsProcessAnnouncedBeforeTheCommitsFiles`,
`TestADatasetsPushIsUnfinishedUntilItsCardHasArrived` and `TestAForcedReleaseEndsAnUploadWhoseOtherFilesNeverCome`. In `gateway/pullapi`: `TestHalfAnUploadIsNamedBeforeAnyOtherReasonForForce`.

**Cost.** A process that gave up one upload, and then sends other files to that branch with `upload_large_folder`, leaves a commit that needs `--force`.

**What is left.** A run that resumes with files left out needs `--force` (`resumed_large_folder_is_never_released`). Nothing that it sends says which files it still means to send.

**A failed attempt.** That call's first commit has 50 files, or 20 after a failure, unless it has no more. Taking any other first commit of under 50 for whole made the script pass.
But it helped no run of 50 files or more, nor one that had committed before it was stopped. And it inferred an upload's end from a batch's size, which had caused the halves that announcements replaced. We took it out.

**Why no fix is possible.** We recorded two resumed runs of client 1.32, each on a folder of 51 files whose first run was killed before its commit. One was to send all 51, and was killed after its first commit, of 50.
The other left that last file out, and ended with the same commit. Both sent the same four requests, with the same bodies but for the order of the commit's lines.
So whatever releases the second also releases the first, which is half an upload. Only the user can say which it was, and `--force` is how.
