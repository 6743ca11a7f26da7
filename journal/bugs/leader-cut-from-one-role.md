# A leader kept the lead while it was cut off from one role

**Found by** a tester, which is a model.

**How it showed.** A leader that reached the other control nodes, but no gateway or no stager, went on leading, and no push got through (`leader_cut_from_one_role`).

**Cause.** Raft asks only whether a leader reaches the other voters.

**Fix.** A leader that misses most of a role asks each control node how many gateways, stagers and hosts it is in touch with. Gateways and stagers already call every control
node every 2 s; stagers and up to 32 hosts are probed. After three such comparisons in a row it hands over to a node that lacks only some of the roles that it lacks, or none.

That set shrinks with each move, so no fixed set of cuts makes the lead circle, and a node that is down for all moves nothing. If the trouble comes with leading, each
node rests twice as long after each turn. Handing over for any one node that a follower reaches was rejected: one flapping gateway would keep moving the lead.

**Tests.** `internal/control/reach_test.go` and `TestALeaderThatIsCutFromARoleHandsOver`.

The second failed once under load, and its output was not kept. No cause was found: it passed 20 runs with `-race -cpu 1`, 14 of them on one core. So did 20 runs
of variants with nodes paused at random, with a push before the hand-over, and with every stager given up first.

## Cost

No calls while most of each role answers. Otherwise each control node probes the stagers and 32 hosts every 1 to 3 s. A leader that is cut from half of the gateways or fewer
stays, and those gateways fail `/readyz`.
