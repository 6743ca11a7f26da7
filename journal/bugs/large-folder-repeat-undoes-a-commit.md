# `upload_large_folder` undid a later commit

**Found by** a tester, which is a model, with 1.32 and 0.36.

**How it showed.** The answer to a commit was lost, and somebody replaced one of its files. The call sent the files again, undid that, and exited 0.

**Cause.** The call puts the files back into its queue and groups them anew, so no receipt includes the repeat. It was therefore exempt from [the rule for repeats](repeat-undoes-a-colleagues-commit.md).

**Fix.** The call asks about each file once, before its first commit. The catalog keeps a row for each file that it commits, and counts the user's later preuploads of that path. A file that comes again
within a day with no preupload is left out if its path has changed, and the others land. See `committing/sentfiles.go`.

| Weighed | Why not |
|---|---|
| Refuse the repeat | 0.36 tries for ever, and the new files in the group would never land |
| Cookies | Each worker of 0.36 has its own, and a resumed call has none |
| Any later preupload means a new upload | The change in between often comes from the same account, with a preupload of its own. So each commit spends one |
| Keep the count over the call's own commits | One abandoned upload would let a repeat through for good |

The first build sent the new command without the user's token, which a real cluster refuses and the gateway's test rig does not. The test with the real client shows that.

**Cost.** One more query for each preupload, and a command if it names such a path. A row for each file, which expires after a day and is deleted by the user's later commits of this kind.
If two of these calls of one user overlap on a path, and the second brings a content that the path had that day, it counts as having landed before the first.

**Left.** A repeat lands while the same user has an unfinished upload of that path, since it is then the very request of a fresh upload.

**Tests.** `TestALargeFoldersRepeatUndoesNothing`, `TestAFreshLargeFolderAlwaysLands`, `TestAnAbandonedPreuploadLetsNoRepeatThrough`, `TestALargeFolderLandsOnceAndAgainOnPurpose`.
Both releases also uploaded 330 files three times over, with 12 lost answers each, and undid nothing.
