# A mirror refused to resume an unchanged file

**Found by** a model, as an independent tester.

**How it showed.** `curl -C -` of any file on a mirror's `main` got a 412, from the first import on. An imported repository had the same fault.

**Cause.** An import sets a branch by overwriting it. After any overwrite the hub assumed that the branch may have had files which its history does not show.

**Fix.** From version 7 the catalog records whether every overwrite was with a descendant. The history then decides, as for a branch that was only committed to.
I kept the record of the move itself, since the rules for readers with cookies go by its time, and a commit can be much older than the move.

**Test.** `TestADownloadResumesAfterItsBranchMovedForwardUnlessItsFileChanged` in `internal/gateway/pinning`.

**Cost.** An overwrite reads up to 256 commits. A resume is still refused on a branch that version 6 has overwritten, and for a path that had another file in any revision that was imported earlier, since imports share one line of history.
