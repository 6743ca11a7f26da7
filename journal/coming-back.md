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
