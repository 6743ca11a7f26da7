# Coming back with an old disk

## Problem

Raft assumes that a disk never forgets. Ours may be emptied, rolled back or corrupted, and the node
cannot tell. If a commit is on A, B and C, and A comes back old, then A, D and E are a majority that
has never heard of it.

## Options

| Option | Verdict |
|---|---|
| Keep ids, and muzzle a restarted node until it has caught up | Not built. The leader remembers how much each id holds and tells it to commit that far, which panics a shortened log. Resetting that takes a new term at every restart. |
| Demote the restarted node to a learner | Not built. Two demotions leave three voters, and a commit on two disks. |
| **A new id at every start** | Built. Raft only ever sees nodes that stop for good, which is the case its proof covers. |

The new id joins as a learner. That entry is proposed after the restart and committed by three others,
which is the rule word for word. The dead id keeps its vote until a joint change swaps the two, so the
quorum never shrinks. The cost is three log entries for each restart.

## With fewer than three voters

New ids cannot be admitted without a quorum, and a power cut leaves none. So all five stop Raft and
report their logs (`census.go`). Two ways to go on were considered.

1. **The newest log leads alone,** then adds the rest as learners. Rejected on paper: it commits its
   unreplicated tail with one disk. If that disk is then lost, a learner may have applied an entry that
   the next winner contradicts.
2. **All five start as voters, with a floor.** Nobody votes for a log older than the newest one reported.
   Membership entries up to the floor are skipped, as they name dead ids. The rest is an ordinary election.

There is no coordinator. Any node asks everyone twice; an id seen waiting both times was waiting in
between, so all five were waiting at once and the old group can commit nothing more. An id starts in one
era only, so two censuses cannot both gather a quorum.

A running node gives up its id only when all five answer. Giving up sooner looked simpler, but with two
running, one paused and one dead for good, it turns a pause into an outage that needs an operator.

We are stricter than "the newest log wins" in one case. With three empty disks a commit may be on
neither of the others, so the election waits for `--accept-loss`. Three unmounted disks should not cost data.

## Evidence

`TestLinearizableUnderFaults` runs ten clients through power cuts, whole-cluster restarts, one-way cuts
with late delivery, wipes, rollbacks and flipped bytes, and checks the history with Porcupine. With
`-seed 100 -seeds 20 -faults 200` (4,000 steps, a quarter of which heal) it found no violation and no hang.

Each of these planted bugs is caught:

| Planted | Caught by |
|---|---|
| Elect after hearing from four | `TestOldDisksDoNotOutvoteTheOnlyCopy`, `TestReplaceWithoutALeader` |
| No floor | `TestOldDisksDoNotOutvoteTheOnlyCopy` |
| Reads skip the confirmation | `TestCutOffLeaderAnswersNothing`, and Porcupine in one seed of six |
| No stamps in the store | `TestFlippedBytesLeaveAPrefix` |

Planting them found more than the tests had. The random test missed three of the four, and the scripted
ones at first missed the floor and the stamps. The old-disk test was weaker than it looked, because a
healed link delivered the "missed" commit late. And it exposed a real bug: a log with no roster passes
for a cluster being founded, and the roster was stored a tick after the first command could be. Three
empty disks then elected without the operator.

Rot needed more than "corrupt is empty". Flips in blocks that nobody reads can gather on all five nodes,
and the first snapshot would then wipe one sender after another. So nodes scrub their tables at start
and for 1% of the time.

`--accept-loss` first left the id counter where the surviving log had it, so the names of pieces written
by lost commits would have been issued again. Each leader of such an era now skips 2^28 ids before anything else.

## A model of the protocol

The tests above run in real time, so they try a few thousand faults and cannot replay one. `model_test.go` runs the real
Raft library, `census.decide` and the membership changes in one goroutine, with modelled disks, network and loops. Each
report of a survey, each append and each apply is a step of its own, so a seed picks one interleaving and replays it.
It checks that no index is ever applied with two contents, that a node answers only once it holds what was committed
before it started, and that all five vote again when the faults stop.

| Option | Verdict |
|---|---|
| A model checker such as Spin | Not built. Raft with joint changes would have to be written again, and the proof would be of that copy. |
| The real nodes under `testing/synctest` | Not built. It removes the waiting, but the scheduler and Raft's own random timeouts still differ between runs. |
| **A seeded model around the real decisions** | Built. About 100 histories a second on one core. |

**It found a bug in about one history of 2,500.** A node starts in an era that nobody else joins, and the next census gives the
same id a seat. The node saw that the leader had a seat for its id, so it kept the id, although it could not hear that era.
It stayed without a vote until it was restarted. It now leaves whenever the leader's era is another.

After that, 60,000 histories (4.3 million entries, 13.5 million ids, 2 million starts after a census) had no violation.

| Weaker protocol | Caught in history |
|---|---|
| No floor | 1 |
| A restarted node takes its old seat back, as in plain Raft | 1 |
| Elect after hearing from four | 114 |
| A restarted node gets its vote without being a learner first | Not in 5,000 |
| A census asks everyone once, not twice | Not in 5,000 |

We expected the last two to lose commits. The first cannot, because leaving the joint configuration already needs a majority of
the new voters to hold the log: the learner stage buys availability. We have no proof for the second, so the second survey stays.
The model leaves out `replace`, `add`, `remove`, `--accept-loss` and full disks.
