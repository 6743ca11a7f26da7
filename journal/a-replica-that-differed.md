# A replica that differed

In soak 12002 on `6f8c345`, the leader's comparison found that control-0 held another catalog than the other four. The node
discarded it and caught up, and no client got a wrong answer. But it had been a voter for 10 s, and could have led.

**A node that stopped with entries still to apply could skip some of them.** The second release has the same fault.

## What came before

| Seconds before | Control-0 |
|---|---|
| 16 | Started from a copy of its folder that was 80 s old, and caught up from the log |
| 12 | Started after up to 20 of its files each had a byte flipped, and reported no damage |
| 10 | Took part in an election among all five |

The discarded files are deleted once a node has caught up, so they could not be read.

## Wrong guesses

We looked at the two dramatic events, and not at the election.

| Guess | Test | Result |
|---|---|---|
| A flipped byte left a state that never existed | 8,000 damaged copies of small stores, after one to three starts | One did, but by another fault: see the last section |
| The same, with overwrites, deletions, reused logs and copies of a running store | 12,000 more, after that fix | None did |
| Rolling back and then damaging a node does it | That sequence 566 times under load, each followed by `control compare` | None differed |
| A command is not deterministic | Searching the catalog for loops over maps, caches, clocks and chance | None found |

## The cause

It was found by reading, with one question: how can the stored state be no prefix of the log, when each single write is sound?

An election among all nodes stops each node's Raft group, and starts a new one on the same store. So does a shutdown. The goroutine that applies entries
noticed the stop in the middle of a batch, and left the rest. It then went back to a `select` between "stopped" and "more work". Both were ready, so half the time
it applied the first entry of the *next* batch, and recorded that entry as the last one applied. The next group went on from there.

The rollback and the flipped bytes had only given the node a backlog. We cannot prove that this is what happened to control-0, but it fits each event.

| On real processes: kill a control node under load, start it, and send SIGTERM within 0.5 s | Catalogs that differed |
|---|---|
| Before the fix (`bc833ee`) | 28 of 60 |
| After | 0 of 60 |

The goroutine that stores entries had a sibling: when stopped, it passed over a snapshot and stored the entries that follow it.

## The fix

No batch is taken after a stop, and no entry is stored after a snapshot that was not installed. Apart from that, `apply` now refuses any entry but the next.
That check of one line would have named the fault on its first day.

## Why every check missed it

- The storms end nodes with SIGKILL, which seemed the harsher fault. But a killed process runs no code, and the fault was in the code that unwinds.
- The model and the seeded simulation check the protocol. They have no goroutines, and so no `select`.
- The tests that do use SIGTERM stop nodes that have caught up.

## Another fault found on the way

Each write replaces a marker, so a hole in the writes leaves two. A hole at the very start leaves one, and was caught only because the key with
the store's version was missing too. Raising the version writes that key again. So a young store whose first table was dropped, and whose version had risen since, opened with only its later writes.
The first write now has a key of its own, and each raise records that it was there.

## Whom a replica may copy

A replica that differs copies a donor's whole state. At first any node that agreed on the compared range could be the donor, and the first in the list was always asked first.
That can lose data although every row is right on most nodes. Let two nodes be wrong in one range, and the donor in another. After two copies the donor's wrong row
is on three nodes, and the next comparison mends the two that were right. With three control nodes, one wrong row on each of two is enough.

| Rule | Why not |
|---|---|
| Draw the donor at random | It only makes the loss less likely |
| Copy only the range that differs | The copy is of another point in the log than the rest of the state |
| The replica gives up its seat, and then has the donors compared | Its own vote may be the one that decides another range |
| The leader compares every range before each copy | Chosen. The wrong replica goes on voting for that time, but it answers nobody: a leader that differs hands over first |

## A search that never ended, and a dispute that was forgotten

Both were found by reading. Comparing every range is thousands of rounds in a large catalog, and the search began again after any election,
any round without a quorum, or once each candidate had been slow a single time. A new leader also went on from the last range that it had hashed.
During a search that is not the disputed one, so the wrong replica voted until the routine came round again, which takes eight hours at 47 GB.
A dispute ended too if the replica was merely silent, or if new rows had pushed the wrong one out of the range.

Now each order to hash carries all findings so far, and every replica stores them. There is one rule: only agreement with a quorum moves a node's dispute, or its part of the search, past a key.
One cursor for the whole search would be simpler, but must either wait for a dead candidate or drop a slow one for good. So each node has its own.

One gap is left. The search is marked as used up before the last comparison, which logs that mark, so that no later leader uses one search for two copies. If that comparison fails, the search is lost although nobody was mended.
On five nodes in one process, cancelling it turned four confirmed donors into none, and the dispute stayed open. Marking it afterwards needs another entry in the log, which can fail in the same way. It costs time and no data.
