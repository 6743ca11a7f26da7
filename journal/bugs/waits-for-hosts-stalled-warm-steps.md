# Work that waited for hosts stalled steps that needed none

**Found by** an independent tester, which is a model.

**How it showed.** Beside four downloads of old patched versions from slow hosts, that of a new step took 35 s in place of 0.2 s. Beside eight pushes whose
base was on slow hosts, another user's `hf upload` took 27 s in place of 0.9 s.

**Cause.** The memory for rebuilding patches, and that for coding them, were held while hosts were read.

**Fix.** Both kinds of work first try without hosts. If that fails, they give back what they hold and go on as cold work. Cold rebuilds have a pool of their own.
Cold pushes count as one owner in the stager's pools, which leaves half to the others. The scripts then gave 0.2 s and 1.6 s.

**Tests.** `TestARebuildFromHostsHoldsNoMemoryThatAWarmOneNeeds` and `TestPatchesThatWaitForHostsLeaveRoomForAWarmOne`.

**Cost.** Cold work begins with a try that fails, which takes a few round trips. Rebuilds can take a further 32nd of a gateway's memory, and a 25th of a stager's.
Cold pushes are served in the order in which they came, whoever sent them.

**Considered.** One owner for all cold rebuilds would have needed no more memory, but one repository's dead hosts would then have stalled the others' cold reads.

**Not done.** On a stager with very little memory, one span of a cold push can take more than half of a pool. A gateway's 128 turns at fetching pages are still
shared by warm and cold reads. Neither has been shown with a client.

`TestEveryRouteServesAPatchedFile` then failed, with 1.31 of a file rebuilt. The metric counted a block before it was rebuilt, so each warm try that failed at its first byte counted in full. It now counts afterwards.
