# `control replace` said "Done", and the change was dropped

**Found by** a tester, which is a model.

**How it showed.** A dead node was replaced while a paused one kept the others from electing a leader. That one resumed, and the successor was told that it was no member.

**Cause.** Without a leader the change was only noted for a roll call, and forgotten at an ordinary election.

**Fix.** Each node that took it passes it on to the next leader. It names the address that the old node had, so one that arrives late undoes no later change.

**What is left.** The change is in memory only, so it is lost if every node that took it restarts first. If the leader refuses it, only the log says so.

**Test.** `TestAReplacementOutlivesAnOrdinaryElection`.

**Cost.** A node calls the new leader once for each replacement that it took, or for a minute if it is refused.
