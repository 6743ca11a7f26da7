# Pauses that are a multiple of the work

## The problem

Background loops keep to a share of a core by resting for a multiple of the time that their last pass took. In a soak (seed 9009, on `02e17df`) one storm
took 224 s to repair, where others took under 35. All 40 hosts answered, no job failed, and nothing was placed while staging filled. The run passed, since it allows five minutes.

The leader had been frozen for 54.4 s, with two other control nodes, so it still led when it woke. If the freeze fell within a pass of the loop that queues staged bundles,
that loop rested four times as long, 218 s. Placement began again 215 to 225 s after the freeze had ended. We have no dump of the sleeping loop, but a unit test shows the same.

## Wrong guesses

Both came from reading the planner, and not the faults' times.

- **Too few hosts could take shards.** A sick host is passed over while 30 are well, and a full one counted as well. That was a real fault, and is fixed. But 29 hosts would have been given 29 shards of each bundle, and the hosts held none of those bytes.
- **Jobs hung until their deadline,** which is also about 200 s. They would have been logged as failed.

## Options

| Option | Why not |
|---|---|
| Rest by processor time | Go has none for one goroutine, and a pass that waits for the disk should rest too |
| Detect freezes, and leave them out | It needs a watchdog for a case that a bound covers |
| **Bound every rest** | Chosen: `clock.Rest`. Placement and top-ups rest 2 s at most. A pass longer than half a second now takes more than a fifth of a core |

Six of the nine such pauses had no bound.

## The harness

Seed 9001 never ended. All hosts were away for long, the next four mishaps each needed a host, and the deck only shuffled those four. After 1,000 skips in a row
a mishap now goes to the bottom. A run that skipped fewer makes the same choices as before.
