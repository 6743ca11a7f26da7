# A download whose commit was released meanwhile was told that the file had been purged

**Found by** a tester, which is a model, as one 410 for a file of a branch that had just been deleted.

**Cause.** A download looks up the revision, then the path, then the file. If the commit was released in between, the missing file was taken for a purged one: "it was permanently deleted".
If the branch had instead got a new commit and a squash, the download got that 410, or 404 `RevisionNotFound`, although the branch had the path all along.

**Fix.** After either failure the gateway asks the leader for the revision again, once, and answers from that.

**Cost.** One more query to the leader for each download of a purged file. Listings and pages do not start again, so they can still get a 404 in that moment.

**Test.** `TestADownloadWhoseCommitIsReleasedGoesByTheRevision` in `internal/gateway/hub` makes the change before each of the lookups.
The gap is short: 450 deletions on a cluster, each beside a paused gateway, did not meet it even without the fix.
