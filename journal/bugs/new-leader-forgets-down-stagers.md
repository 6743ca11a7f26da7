# A new leader took dead stagers for up, and a push was lost

**Found by** a tester, which is a model. A staged bundle's three stagers were silent and showed as `down`. The leader crashed, and another user's push
of the same bytes arrived in the new leader's first 2 s. Nothing was stored, the commit succeeded, and the file could not be read.

**Cause.** A node counted as up until a probe had failed, and only the silences of hosts are handed from leader to leader. There was a second gap:
between an election and the start of the leader's chores, queries and most commands were told that no node was down.

**Fix.** Commands and queries take a stager for down until it has answered this leader. So that this seldom hits a stager that is well, a new leader first
probes all stagers and hosts, for at most 250 ms, and commands and queries wait for that.

**What would not have worked.** Handing on the stagers' silences too would miss one that went down just before the leader did. Waiting only in the commands
that open and record an upload would miss LFS uploads, whose chunks are dropped on the answer to a query. Waiting for every first probe to end would add 2 s to an election.

## Cost

An election takes up to 250 ms longer if some node is slow or silent. A stager that answers later than that may cause some bundles to be staged twice.

**Test.** `TestANewLeaderTakesAStagerForDownUntilItAnswers` in `control/upkeep/health`.
