# A push was refused when a branch with the same file was deleted

A tester, which is a model, pushed a file that the repository had only on a trial branch, and deleted or squashed that branch between the upload and the commit.
The commit got a 400 that said the file was never uploaded. `upload_large_folder` remembers what it has uploaded, so it failed at every rerun.
A branch's move and a retention pass did the same.

## Cause

Anyone may name a committed file, so its row listed no users. Once the file was given up, nobody could name it, although its record and bytes stay for a grace.

## Fix

From version 5 the row lists the file's holders: those who have uploaded it, and the writers who were told that they need not. A holder who may write to the
repository can commit the file for as long as its record lasts. That commit is judged like any upload's: it checks the bundles, takes references and counts against the quota.
A user's purge forgets the holders. A copy, a merge and an undo do not use them, so a file that retention took stays removed for those.

A second tester, also a model, purged a file that a squash had already given up, and a late commit still brought it back. Such a purge now forgets the holders too.

Letting any writer commit a released file would have needed no record. I dropped it, because a writer who joined later could then read a squashed secret by its hash.

## Cost

One catalog write the first time that a writer pushes a file which somebody else uploaded, or which is from before version 5. Later pushes write nothing more.
A row grows by up to 64 ids. A writer who once pushed a file can bring it back by its hash during the grace, unless a user has purged it.

A purge that lands in the instant between the lookup and its record counts as having come before the upload.

The commit is still refused after a user's purge, even one that was undone, in an outsider's pull request, and if 64 other users have pushed the same file to the repository
since the writer first did. `test/known/clients/refused_push_is_remembered.py` shows what that does to `upload_large_folder`.

## Tests

`TestAPushOutlastsTheHistoryThatHadItsFile` and `TestAPushOutlastsNeitherAPurgeNorCleanup` in `internal/catalog/repos/committing`, and
`TestFindRecordsAWriterWhoNeedNotUpload` in `internal/gateway/ingest`, and `TestAPurgeOfAFileThatWasGivenUpStopsALateCommit`.
