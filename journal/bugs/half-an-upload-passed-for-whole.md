# Half an upload passed for whole

**Found by** independent testers, which are models.

**How it showed.** The first commit of an `hf upload` was released, and followers loaded its mix of old and new shards: after one refused connection,
after five minutes of full staging, beside another upload of the same user or its batches to a bucket, and with `upload_large_folder`. An import, a mirror or an `hf cp` of
a commit that was rightly marked had no mark. A branch stayed refused after a merge had completed its upload.

**Cause.** A gateway inferred a commit's place in its upload from the client's cookies and the size of its batch, and the catalog gave a later part to its user's newest upload.

**Fix.** From version 7 the catalog keeps each preupload of the stock client (`committing/announcements.go`). A commit strikes its files from the announcements that it comes from,
and is unfinished until the rest have arrived, from anybody. An upload that only added files lapses a day after its last commit.
The importer and mirrors ask the source, and leave an unfinished commit alone. A copy is refused by a cookie from its lookup, since its commit names no source.

**Tests.** `TestACommitIsUnfinishedUntilWhatItsUploadAnnouncedHasArrived`, `TestWhateverWasGivenUpBeforeOnlyAnUploadsLastCommitIsWhole`,
`TestAMergeEndsTheUploadThatItsPullRequestCompleted`, `TestAnUploadThatBeganAtVersion6EndsAtVersion7`, `TestHalfAnUploadIsNotReleasedCopiedImportedOrMirrored`.
The test of the old rule now runs at version 6, and two others announce their upload instead of stating its stage.

**Cost.** Each preupload of the stock client is one more command in the log. A repository's description, and a lookup of several paths, take one more cached query.
The old inference stays in `pinning/stages.go`, for clusters that are still at version 6.

**Wrong guesses.** Letting a commit wait for all that its user has announced would refuse a whole checkpoint for another job's upload, or for one that was given up.
So a commit waits only for the announcements that it took from. The seeded test then found that the remains of a dead upload could explain a later one's commit.
Announcements older than the one at which a commit begins are now left out.

**What is left.**
- The hub knows only what has been announced. `upload_large_folder` can commit all that it has announced while it still hashes other files, and a script may announce each shard by itself.
- An upload of an exact multiple of 256 files waits for its user's next announcement too, if that came before its last commit.
- A copy by another client is not checked.
