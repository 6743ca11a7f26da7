# A process's second copy of exactly 500 files was refused

**Found by** an independent tester, which is a model. A job copied `last/` to `best/` after each step, with no other writer, and the second copy got a 412. The sixth release made both.

**Cause.** The client looks up 500 paths at a time, so the lookup after a full one counted as a part of the same copy, however much later it came.

**Fix.** A lookup goes on with an earlier one only if the process has had no commit answered since. A commit that opens a pull request leaves no cookie, and so does not count.

**Test.** `TestALookupGoesOnWithAFullOneOnlyUntilTheProcessCommits`.
