# A file that was committed could not be downloaded by Xet

**Found by** a tester, which is a model. The manual had it as a limit.

**How it showed.** A file of one repeated block, 300,000 terms in all, was uploaded to a gateway with 1 GiB. `hf download` got a 413.

**Cause.** A reconstruction was built whole, and then its JSON, at 800 bytes for each term.

**Fix.** The terms are written straight from the file's list, and each URL is signed as it is written. What stays in memory is each bundle's ranges of chunks, which are merged as they come.
All that can fail is done before the first byte, so an error still has its status.
Listing such a file without its Xet hash was rejected, since the client refuses plain HTTP above 50 GB.

**Cost.** A long reconstruction has no `Content-Length`. A request still takes up to 112 bytes for each distinct range of chunks, so 1 GiB describes about a million in one answer.

**Test.** `TestAFileOfVeryManyTermsIsDescribedWithinOneUsersMemory`, whose terms would have needed three times its share.
