# A leader kept the lead while its disk was slow or hung on reads

**Found by** a tester, which is a model.

**How it showed.** With reads hanging nothing committed, and `/readyz` was 200 (`leader_disk_reads_hang`). With syncs of 3 s a push took 27 s (`slow_leader_disk`). A frozen disk stopped
commands for 6 s (`frozen_leader_disk`).

**Cause.** Only the append under way was timed, against 5 s, and only once a tenure had begun. A node that could not apply its first entry would have led for ever.

**Fix.** Each node times its reads and appends, and sends its worst recent lag with its Raft messages. A leader that has waited 1 s hands over if a quorum of others
are three times as quick, and after 5 s if one is. A node that has waited 5 s fails `/readyz`.

The lead does not circle, for three reasons. The test is relative, so equally slow disks move nothing. Lag is counted in ticks, which a starved process misses. And a node
remembers for 10 minutes why it handed over, since followers read little and look sound until they lead.

Handing over when the leader's log trails a quorum's was rejected: with equally slow disks the leader trails by up to a whole sync, and hung reads do not show.

**Tests.** `consensus/handover_test.go`. Its two tests against circling fail if the comparison is taken out.

## Cost

A lock is taken twice for each read that misses the catalog's cache. A stall of 1 s on the leader's disk alone now costs a change of leader.
