# A push hung while one busy stager was cut off from the hosts

**Found by** a tester, which is a model.

**How it showed.** One stager of three lost its route to the hosts, and went on hashing other pushes from its kept copies. A push then edited a file whose bundle had
that keeper and no kept copy. It had not ended after 130 s. With no other pushes it took 7 s.

**Cause.** A worker beats for its progress with all legs, so that a leg that queues on a busy stager gets no spare. The other legs thus also spoke for one whose read would
never end, and the gateway never started a spare.

**Fix.** The worker notes when each read from other nodes last brought a byte. A leg whose read has brought none for 5 s gets at most one beat in 10 s. So does a leg that
is still loading and has no read of its own, while a read of its repository has stalled. That silence is long enough for a spare, and too short for the leg to be given up.
All other legs beat as before. The messages have not changed.

**Considered, and not built.**

- No beats at all for a stalled leg. It would be given up after 30 s. If all hosts stalled for that long, a check that needs two opinions would fail where it now waits.
- Judging a leg only by its own read. The leg that has the state may queue for shares that the file's later legs hold. They are stuck, but nobody judges a leg that has no state.
- Failing the leg, which shuns nobody. That throws away a try that may be the only one to succeed.

**Measured** with the stock client, 30 hosts and 3 stagers, in single runs on an overloaded machine:

| Case | Before | After |
|---|---|---|
| The tester's, an edit of 10 MiB | no end in 45 s | 7 s |
| The same with 150 MiB | not run | 8 s |
| Six edits with no kept copies, and all hosts at 100 kB/s | 62 to 65 s, no spares | 51 to 55 s, no spares |
| The same at 20 kB/s, for the first 45 s | no spares | no spares |
| All stagers and the gateway cut off from the hosts, and one edit with no kept copy: other pushes, which have kept copies | no pause | one pause of about 6 s |

**Cost.** A busy stager whose read stalls is now shunned, as an idle one always was. Its other legs go to stand-ins for 5 s or more, and those read from the hosts.
If no node can reach the hosts, pushes that have kept copies wait until they come back to their keeper, as in the last row.

**What failed.** A leg that finds every stager shunned goes to the gateway's own worker, which skips the kept copy and was never given a spare. We had not seen that happen, but a second tester, also a model, did.
While all hosts were frozen, 11 of 26 jobs with kept copies waited until they were back, against 3 before the fix. Such a try now gets a spare after 5 s, when the keeper may be asked again.
None of 21 jobs then waited, and the slowest push took 8 s. An outage now starts about 36 spares in place of 17.

**Left.** [A read of the stager's own disk](a-hung-kept-copy-holds-up-a-push.md) was not watched until later.

**Test.** `TestABusyWorkerGetsASpareOnlyForLegsThatAwaitStalledReads` in `internal/hashrelay`, on a simulated clock. It registers its reads itself, so only the runs above
show that `load.go` registers the real ones. `TestAGatewayThatStandsInForASlowKeeperGetsASpareOnceThatMayBeAskedAgain` covers the second rule.
