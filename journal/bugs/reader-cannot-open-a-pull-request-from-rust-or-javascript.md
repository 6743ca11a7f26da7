# A reader could not open a pull request from Rust or JavaScript

**Found by** a tester, which is a model.

**How it showed.** Both clients got a 403 that told them to open a pull request, which they were doing. JavaScript needed a large file for that.

**Cause.** The steps before a commit refuse a reader unless they have `create_pr`. The Rust crate puts it only on the commit. The JavaScript client renews its token at the address that the LFS batch gives, which lacked it.

**Fix.** The batch gives a reader the address with `create_pr`, and the crate's steps count as having it. That opens nothing, since any reader can add the parameter, and the commit decides.

**Cost.** A reader who pushes to a branch from Rust is refused after the upload, and not before it.

**Test.** `TestAReaderMayUploadForAPullRequestWithoutSayingSo`.
