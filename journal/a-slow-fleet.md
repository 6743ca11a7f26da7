# Reading when every host is slow

With 40 hosts capped at 4 KiB/s, staging full and the caches dropped, reads of ten placed repositories of 1 MiB timed out
after three tries of 30 s. That was reported as a regression from the first release, with background work as the suspect.
All figures are single runs on a very busy machine, but the caps and not the processors set them.

## Reproducing it

Plain GETs, each tried three times and given up after 30 s of silence. The hosts can send all ten files in 64 s.

| Readers at once | `7bc04b92` | `258acbeb` | Now |
|---|---|---|---|
| 1 | 23 s each | 23 s each | |
| 3 | All served | All served | |
| 5 | **5 of 10 fail** | **5 of 10 fail** | All served, each within 69 s |
| 10, with 30 s for a whole try | All fail | All fail | |

So the failure is real, but we found no setting in which the releases differ. It turns on whether a first page takes more than a minute,
and near that edge one run can pass and the next fail. The change to the read ranking in [`258acbeb`](backlog-and-compaction.md) was not the cause.
Nor was placement: a lone read took 23 s beside 3,000 shard writes, which use the other direction of a link. Writes therefore do not give way.

## The causes

1. **Spares tripled the load.** Against the remembered speed every stream was late, so each read opened all 30 shards and let them all run.
2. **Reads crowded onto the same hosts.** At the remembered speed a host's other transfers cost 8 ms each, less than the ranking's noise.
3. **Progress was thrown away.** A page is ready only when ten hosts have each sent a block. After a minute without one the fill was cancelled,
   and the next try began from nothing. A gateway that waited for the page's owner gave up too, and read it a second time.
4. **Audits joined in.** Gateways reported load only when a read began, so after 30 s the leader took the hub for idle. Hosts shared their links equally.

## The options for 1 and 2

Ten reads at once of one fleet, in one process. Four runs each, two with a fleet that had read at full speed before.

| | The last read ends, s | Bytes sent |
|---|---|---|
| As it was | None within 150 | 1.8 to 2.0 by then |
| After 2 s, keep the ten streams that would finish first | Over 150 | 1.0 to 1.1 |
| The same, allowing for each host's other transfers, and choosing idle hosts first | 102 to over 150 | 1.0 to 1.1 |
| **Choose idle hosts first, and after 2 s end the spares that were no faster** | 78 to 89 | 1.03 |

Keeping the fastest was our first guess. It fails because every read sees the same hosts as fastest, and all keep those. The first streams were spread
well, so they stay. Three streams on a host take 77 s, which is the least for 100 streams on 40 hosts. Gateways do not see each other's streams, so a cluster does worse.

## Giving way

Only a host sees everyone who uses its link, so the order is kept there. While it sends a shard to a gateway, reads by stagers and control nodes
pause for three quarters of each second. On a simulated link, a user's read beside four others took 5 times as long as alone, and now under 1.5 times.

- Strict priority would let steady pulls, or one frozen gateway, stop repair.
- Resting in proportion to the time that a write took does nothing on a real network, where the socket's buffer hides that time. We did not build it.
- A placement reads back its shard's last block, and must not wait. At first the opening 16 KiB of every read were free. Audits that timed out and tried
  again then seem to have taken nearly half of all bytes, so now only a read that is short as a whole is free.

Ten `hf download`s at once, on a cluster, took 141 s and 19.5 MB from the hosts before that change and before a waiting read counted as load.
With both they took 119 s and 9.5 MB. All ten succeeded each time.

## What is left

- A fill still ends if less than 64 KiB arrives in a minute.
- Audits, repair and salvage keep their deadlines, so they fail on links this slow and are tried again later.
- The host's priority was tried only on simulated links. Bytes that are already in a socket's buffer do not pause.
- A stager's reads for a top-up or a kept copy also give way, although a push may be waiting for them. That was not timed beside a cold crowd.

## On a healthy fleet

`258acbeb` and `15fcc36` ran in turn on an idle 32-core machine, three times each, by `PUSHES=32 bench/measure.sh rough` and `bench/measure.sh download`. No difference is outside the spread.

| Seconds | `258acbeb` | `15fcc36` |
|---|---|---|
| The slowest of 32 pushes, calm | 2.32, 1.51, 1.53 | 1.65, 2.08, 1.52 |
| The same, rough | 1.75, 1.50, 1.51 | 1.48, 1.67, 1.63 |
| A cold pull of 1 GB | 2.41, 2.19, 2.17 | 2.09, 2.18, 2.19 |
| The same with slow hosts | 2.75, 2.57, 2.50 | 2.12, 2.91, 2.28 |
