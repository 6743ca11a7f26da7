# A reader could not open a pull request with the Rust client

**Found by** a tester, which is a model. As with [the JavaScript client](reader-cannot-open-a-pull-request.md), a 403 told it to open a pull request, which it was doing.

**Cause.** The steps before a commit refuse a reader unless they have `create_pr`, and the crate puts that only on the commit.

**Fix.** The crate's steps count as having it. That opens nothing, since any reader can add the parameter, and the commit decides.

**Cost.** A reader who pushes to a branch from Rust is refused after the upload, and not before it.

**Test.** `TestARustReaderMayUploadForAPullRequest`.
