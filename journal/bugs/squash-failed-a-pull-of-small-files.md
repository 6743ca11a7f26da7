# A squash failed a pull that was fetching small files

**Found by** a model, as an independent tester.

**How it showed.** A pull by commit id exited 1 with a 404 if history was squashed while it fetched files of up to 4 KiB. With larger files it finished, as promised.

**Cause.** Passes come with recipes, and such files have none. They were read by commit and path, as any client does.

**Fix.** A pull that lacks a small file asks for one pass for its commit. If the hub then says that such a file is gone, the pull reads it with that pass from the copies that are kept for an undo (`trash.GetGivenUpEntry`).
It is bound to the token, and ends after 6 hours or with a user's purge, as a file's pass does.

I first meant to find the file by its SHA-256. That would have let a reader confirm a guess at a file that no commit of theirs had.

**Cost.** One more request for such a pull, beside the others. It works from cluster version 7.

**Test.** `TestAPullOfSmallFilesOutlastsASquash` in `test/e2e`.
