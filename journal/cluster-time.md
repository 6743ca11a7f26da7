# One time for the cluster

## The problem

Deleting is safe by the catalog's order, but *when* an undo, a backup or a token ends went by the leader's wall clock, and
each gateway judged tokens and stamps by its own. A check with one wrong clock and no other fault found:

| Wrong clock | Outcome |
|---|---|
| the leader's, 9 days ahead for 15 s | within 3 s an undo and all three backups were gone, retention had purged new files, and a 24 h token was deleted |
| the same, afterwards | cleanup and compaction waited for the date of the last pass, 9 days off |
| the leader's, 9 days behind | a repository deleted then lost its undo at the next pass |
| a gateway's, 20 minutes ahead | `HfFileSystem` read two commits as one file, 4 times of 4 |
| a gateway's, 2 hours ahead | it refused the other gateways' Xet tokens, and stayed ready |

A virtual machine resumed from a snapshot, or a dead battery, gives such a clock.

## Options

| Option | Why not |
|---|---|
| Require NTP, and warn | The loss took 3 s. No operator is that fast. |
| A node whose clock is off stops, or hands over the lead | It needs the same readings, and makes a wrong clock cost a node. Two would use up the margin for crashes. |
| Count ages in the leaders' summed running time | No clock could end anything early. But tokens' and commits' dates are wall times, the first release stamped wall times, and gateways would still disagree. |
| **The median of the control nodes' clocks** | Chosen. It adds two numbers to answers that are sent anyway, and no call. |

## How it works

- `clock.Now` runs on the monotonic clock between corrections.
- The *answer* to each batch of Raft messages shows the callee's clock. A time in the request would arrive a little sooner, but
  could be any age after a pause. The caller knows how long its call took, so a reading is a range, and a clock inside the range is not moved.
- The leader follows the median if a majority of all control nodes are within two minutes of it. Counting only the present voters
  would let two wrong clocks outvote one while others are catching up. Followers take the time from the leader's answers, and gateways and
  stagers from their heartbeats.
- With no majority, the last agreed time runs on. It comes from no doubtful clock, so cleanup need not stop. A restarted node takes it
  from any that still has it.
- If none has it, the median is a *guess*, and each entry says so. Then every age is zero. When the guessing ends, ages start again from
  zero, since a guessed stamp may be too early by any amount. That holds space for one more grace, after a full restart with wrong clocks.
- A control node of the first release shows no clock, and counts as the leader's own.

## Stamps in the future

Cleanup used to rewrite an undo's stamp to the present if it lay ahead. That is wrong when the present is what is off: one pass
under a slow clock doomed every open undo. Now nothing is rewritten. The catalog notes when its entries' time last went back, and
`View.Age` counts a stamp that lies ahead from then, since it was made before. Once the time passes the stamp, the stamp counts again.
So a stamp delays cleanup by less than one more grace, however far ahead it is.

## Outside parties

The expiry that the stock client is told, and the check of an OpenID Connect token, use the cluster's time: it is the best estimate of
the true time that a gateway has. Certificates between nodes are valid from 1970 to 9999. Hosts use only intervals. Servers that run
`granary pull` already reckon the hub's time from their own ticket.

## What is left

Three clocks of five that are wrong in the same way are believed, as when all follow one bad time server. If they jump ahead by the
grace, undos and backups end. Tokens made while the time was ahead last that much longer.

## How it is checked

`granary sim set NODE --clock=216h` shifts what a node reads as its wall clock. `test/e2e/clocks_test.go` uses it. With `clock.Now`
made to return the wall clock, its four tests of a minority of wrong clocks fail as in the table above. The shift cannot reach code that calls
`time.Now` itself, so `test/layers` looks for that in the source. The storms still move no clocks.
