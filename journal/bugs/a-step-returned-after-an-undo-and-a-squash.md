# An old step came back after an undo and a squash

**Found by** an independent tester, which is a model.

**How it showed.** A branch was deleted and restored, and later squashed. A rerun of its first step exited 0 and took the branch back.

**Cause.** A step may be committed again if it left with a deletion or a reset. After either, the hub looked for the step in the branch's history, which the squash had removed.

**Fix.** A squash's commit names its branch, and the catalog keeps the commit at which a branch was last put (`revisions/placings.go`). If the branch was squashed, and was put at the step's commit or a later one, the step still counts.

**Test.** `TestARerunIsRefusedIfItsCommitWasStillOnTheBranchAtASquash`.

**Cost.** One row for each branch. A branch that is made again from a `main` which has moved on since a step, and is then squashed, refuses that step's very bytes under its old name. The refusal says to give another `--step`.
A squash or a move from before version 7 left no such record.

**Wrong guess.** Counting every step of a squashed branch would have refused a job that squashes after each push, and is run again on a deleted branch.
