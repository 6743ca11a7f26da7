# Two processes both won one `parent_commit`

**Found by** a tester, which is a model, with all three Python clients.

**How it showed.** Two workers with one token claimed a job by the same commit on the same parent. Both got success, so both ran the job.

**Cause.** Behind a stale parent the hub looked for the request's digest in the history, and took a match for a resend.

**Fix.** From version 5 a stale parent gets a 412, unless the request proves to be the winner's own: by its cookies, with a single preupload of its path since two threads share them, or by a `requestId`.
`granary import` sends one.

**Cost.** A program that resends a commit with neither gets a 412 where it got its first answer, and must look at the branch.

**Test.** `TestOnlyOneSenderWinsAParent`.

A second tester found two flaws in this rule. A winner whose answer was lost got a 412 if its process had ever uploaded the path before, so uploads that have made another commit
are no rivals. And a resent commit that named the new head got the old answer, and did not land. Tests: `TestTheWinnerOfAParentIsToldSoInEveryRound` and `TestAResentCommitThatNamesTheNewHeadLands`.
