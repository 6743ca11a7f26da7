# A failing upstream hung pulls, and ended first downloads for good

**Found by** models, as independent testers.

**How it showed.** When the upstream named a newer commit and failed its downloads, `granary pull` waited five minutes for the copy that was there. The fix that made a pull wait for a refresh caused that.
And a stall of 12 s at the first lookup gave a final 424, which the stock client reported as a revision that does not exist.

**Cause.** One limit served two needs. A question about a revision was given up after 10 s, for the sake of those with an older copy, and a download only after five minutes, for the sake of those without.

**Fix.** The fetch is always patient, and each waiter decides for itself. One with an older copy leaves once some request to the upstream has come no further for 10 s. The importing gateway says so in its claim, for the waiters at the others.
A first reader stays, and gets a 502 if the fetch gives up on a cause that may pass. Half an upload at the upstream is such a cause.

A pull also asks whether its revision is a branch, and goes on without the answer. That question still gets a 424, since the pulls of every release would repeat a 502 for minutes.

**Tests.** `upstream_test.go` in `internal/gateway/mirror`, and `TestAMirrorNeverGivesAnOldCommitWithoutAWord`. The end-to-end tests no longer run a failed client again.
`TestHalfAnUploadIsNotReleasedCopiedImportedOrMirrored` expects the 502 in place of the 424.

**Cost.** With the upstream down, the first read of a model that is not here fails after 30 s, or 150 s if the upstream is silent, and not after 10 s. The stock client raises `TooManyRedirects`, and prints the reason as a warning.
