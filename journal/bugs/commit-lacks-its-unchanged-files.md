# A commit lacked the files that had not changed

**Found by** two testers, both models, with the stock clients 2.9 and 1.32 and no fault.

**How it showed.** The client exited 0 each time.

| Trigger | Result |
|---|---|
| A colleague changes a frozen shard while an upload's other bytes are on their way | The commit has the colleague's shard beside the upload's: a model that nobody pushed |
| [Hosts are lost, and the upload's index file is unchanged](unchanged-files-get-no-top-up.md) | The index is lost with 20 more hosts |
| [1.32 deletes a folder and writes it anew](replaced-folder-loses-unchanged-files.md) | The unchanged files are gone |
| [A pull request starts from an earlier commit](pull-request-from-old-parent-lacks-files.md) | It lacks the files that equal main's |

**Cause.** The answer to a preupload gave each path's present `oid`, and the client leaves an equal file out of its commit. Nothing ties the commit to the head that the answer described.

**Fix.** A preupload gives no `oid`. The commit then names every file, and one that changes nothing returns the head, as before.

| Other option | Why not |
|---|---|
| Answer 412 if a path of the upload has changed since the preupload | Needs cookies, which get lost and have no room for all paths. It misses the deleted folder and the check of durability |
| Give the `oid` only of a durable file | Mends one case of four |
| Keep the `oid` with `create_pr`, to open no empty pull request | The preupload does not say from which commit the pull request will start |

**What relied on the skipping,** from the clients' sources:

| | Effect |
|---|---|
| Large files | None. The clients upload them before they compare ids, and the JavaScript client never compares |
| Quotas | None. The preupload already counted unchanged files, and a commit counts only new bytes |
| Resumed uploads | The finished batches become commits that change nothing. `upload_large_folder` no longer acts on an id that it saved days ago |
| Batches | The client cuts them before it skips, so they are the same. But it numbers them differently: an upload whose first batch is unchanged begins with "(part 2)", by which retention joins it to the upload before |
| Repeats | Commits that change nothing become common, and so would [their repeats](repeat-of-empty-commit-undoes-a-colleagues.md) |

The last two are mended by [the receipts of commits](repeat-undoes-a-colleagues-commit.md).

**Cost.** Unchanged regular files are sent again: a tester measured 1.4 s in place of 0.4 s for 1,500. `create_pr` with no change opens an empty pull request. Unchanged files count towards
a commit's 25,000 paths, and an upload that changes nothing gets a 412 for a stale `parent_commit`.

**Left.** The clients also skip a *copy* whose target is equal. They learn that from `paths-info`, which must give ids.

**Tests.** `TestPreuploadLetsNoClientLeaveOutAnUnchangedFile`, and `TestACommitHasTheFilesThatHadNotChanged` with the real clients.

[The cost in time](../what-the-fixes-cost.md) was measured together with that of the other fixes.
