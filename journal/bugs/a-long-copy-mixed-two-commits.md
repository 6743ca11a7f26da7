# A copy of 1,001 large files and a small one mixed two commits

**Found by** an independent tester, which is a model, as a gap in [the check of a copy's last batch](a-copys-last-batch-was-not-checked.md). The sixth release has the bug too.

**Cause.** That fix took any short batch for the end of a call. But the client splits its copies and its uploads apart, so it sent 1,000 copies, one copy, and one upload, which was not checked.

**Fix.** A batch of only copies keeps the cookie that a full batch has left.

**Cost.** After a copy of over 1,000 files that were all large, the process's next upload to that bucket is checked too. It gets one 412 if that file changed between the process's listing and its download.

**Test.** `TestALastBatchOfOneFileIsCheckedAfterAShortBatchOfCopies`.
