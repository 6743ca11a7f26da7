# After a restore, a GET for a file's size let a resumed download join a lost version

**Found by** an independent tester, which is a model. A program had half of a version that a restore lost. It asked for the size with a GET, then for the rest, and got half of each version.

**Cause.** [An earlier fix](no-download-resumed-after-a-loss.md) took any GET of the whole file for the start of the download that was later resumed.

**Fix.** That fix is taken back. Counting only a GET that broke off, or only the bytes that were sent, is unsound too: socket buffers and proxies take megabytes that the program never reads.

**Cost.** After a restore or an accepted loss, a program without cookies resumes only by commit id, by `?version=` in a bucket, or with `If-Range`.

**Test.** `TestNoGetLetsADownloadResumeAcrossALoss` replaces `TestADownloadThatBeganAfterALossCanBeResumed`, which demanded the 206 that joined the versions.
