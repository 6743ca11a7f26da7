# A commit and a squash gave a listing or a page a 404 for `main`

**Found by** a model, as the limit of [an earlier fix](squash-gave-a-waiting-description-a-404.md).

**How it showed.** Five readers ran on one gateway, which was paused for 44 commits and squashes through another. `list_repo_tree`, `get_paths_info`, `list_repo_commits` and a folder's page each got one 404.
With the fix none did. A first try showed nothing, because the gateway had every answer in its cache.

**Cause.** A request looks the branch up, and then reads from that commit, which a squash may have released. Only downloads started again.

**Fix.** Listings, descriptions, histories and pages start again too, once, with [a new check of access](a-read-that-started-again-kept-its-access.md). A listing first drops the cookies that it had set for the old commit. A form is never repeated.

**Left.** A request that is overtaken twice still gets the 404. So does a later page of a listing, whose link names the commit so that pages of two are never joined.

**Cost.** A request that starts again reserves its memory twice.

**Tests.** `TestAListingWhoseCommitIsReleasedGoesByTheRevision` and `TestAPageWhoseCommitIsReleasedGoesByTheRevision`.
