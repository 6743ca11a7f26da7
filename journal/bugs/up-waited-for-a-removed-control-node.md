# `up` waited for a removed control node

**Found by** a tester, which is a model. After `control remove` and a restart, `granary up` never became ready.

**Cause.** It waited for every control node of its layout to vote.

**Fix.** It waits only for those that the leader lists. The removed one is still started, so that `control add` can seat it again. That costs nothing.

**What is left.** `up` starts a removed stager or gateway too, and those join by starting. To leave them stopped it would have to tell a removal from a restore,
after which they must be started.

**Test.** `TestOnlyControlNodesWithASeatMustVote`.
