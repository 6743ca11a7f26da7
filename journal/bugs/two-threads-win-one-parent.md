# Two threads both won one `parent_commit`, and a winner was told that it had lost

**Found by** a tester, which is a model, in [the fix for two processes](two-processes-win-one-parent.md).

**How it showed.** With no fault, four threads that claimed a job by the same commit had two winners in 77 of 300 rounds. And a process that had lost one round,
won the next and missed that answer got a 412, so its loop added twice.

**Cause.** The hub looked for a rival only in the cookies of the second request. A thread whose commit left before the other's preupload shows no rival, and the
winner's receipt could be credited to its upload. In the other case a refused upload has no receipt, so it stayed a rival for as long as its cookie lived.

**Fix.** A receipt records whether its own request showed a rival, and then answers no repeat behind a stale parent. A refusal for a stale parent marks the newest upload of its path as lost.
It marks only the newest, even if that is marked already, since one upload can be refused several times and would otherwise use up other threads' marks.

Leaving out the uploads that began before the parent was made does not work: a loser may have read the head before its preupload, and commits do not record their command.

**Cost.** A winner that misses its answer while another thread claims the same path gets a 412, and must look at the branch.

**Tests.** `TestAThreadWhoseClaimIsSlowOnTheWayDoesNotWinToo`, `TestTheWinnerOfAParentIsToldSoAfterALostRound`.
