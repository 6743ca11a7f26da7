# A branch had main's weights, under the name of a step

A model found both cases, as an independent tester.

| How it showed | Cause | Fix |
|---|---|---|
| `push --revision step-200` failed, and a pull of `step-200` gave step 100 | The client made the branch before it uploaded | The command that commits also makes the branch |
| A step was tagged, its branch was deleted, and the push was run again. It exited 0, and left a branch with main's weights | The same. Also, a repeat only asked whether its commit still existed | A step whose branch is gone is committed anew. If the branch exists and its history lacks the commit, the rerun is refused |

The tests are in `internal/catalog/repos/parts/branch_test.go`, and `TestAPushThatFailsMakesNoBranch`.

The history is searched for 1,000 commits, to bound a command's work. A rerun that lies further back prints its first commit, as before.
A push to a new branch makes one more request. A branch that is deleted during a push is now made anew, where the push used to fail.
Until an upgrade has reached version 7, the client still makes the branch first.

A later tester found that a deleted branch took back only its first step: the second was refused as a rerun whose commit the branch lacked. Now a step's record does not count if the branch
has been deleted or reset since, and lacks the commit. `TestRerunsFillABranchThatWasDeleted` demands the files where its predecessor accepted a refusal.
Names share the rows that record deletions, so in rare cases a rerun after a squash is committed again.
