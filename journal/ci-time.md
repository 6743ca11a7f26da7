# The time that CI takes

## In 20 minutes: missed

`.ci/run` took about 40 minutes cold on 32 cores, with every stage in turn. The goal was 20, with no test weakened.

| Stage | CPU seconds | Alone |
|---|---|---|
| The catalog under the race detector | 2,000 | 9 minutes, mostly on one core |
| Other units; the simulations | 1,300; 1,900 | |
| End to end | 5,700 | 12 minutes |
| The storms | 7,200 | 8.5 minutes |
| Upgrades | | 3 minutes |

The sum is about 10 minutes of 32 cores, so we guessed that overlapping the stages would reach 18.5. It does not. The storms' clients go as fast as they can, and take
what is free. With both kinds of cluster running, the load average stood at 100 to 195.

| Schedule | Result |
|---|---|
| Units and simulations; then end to end beside the storms and upgrades (`daf4282`) | 27 minutes without the extra tests, with other work on the machine for the first half. The storms took 939 s. One test failed, since a client's 3 s timeout ran out |
| The same, with the simulations beside everything at a low priority | The 3,000 random orders were starved, and timed out after 10 minutes. Stopped there |
| **Units, simulations, lint and installs together; then the storms; then end to end and the upgrades.** Only the catalog's race tests run on beside them | Chosen. It passed in 28 minutes, with Go's build cache warm |

Twenty minutes needs cheaper tests, and not another schedule. Each end-to-end test starts a cluster of its own, with about 50 processes.

## Cores of their own for the storms

By version 5, `.ci/run` took up to 62 minutes, and often failed under load. The goal became 30. `test/schedule` now pins the storms to some of the cores, and runs
the other tests that depend on real time in one pool on the rest, one process for each, longest first. Work that only computes gets idle cores, and an hour, so being starved no longer fails it.

A storm's faults are fixed by its plan, but its calls are not. We counted the lines of each storm's history over a fixed time from its start. The machine had 32 cores and ran nothing else,
and each schedule ran three times, in turn with the old one. The pool and the idle work ran beside the new ones.

| Schedule | Time | Calls by a storm on 40 hosts | Calls by the storm of half-working nodes |
|---|---|---|---|
| Old: three storms alone on 32 cores | 180 s | 12,400 to 18,300 | 8,900 to 9,700 |
| Three on 16 cores | 180 s | 9,500 to 13,100 | 6,500 to 7,600 |
| Old | 100 s | 6,500 to 11,100 | 4,600 to 6,100 |
| **Two at a time on 22 cores** | 100 s | 9,500 to 12,300 | 7,800 to 8,500 |

We had guessed from the first table that the storms need 14 cores. They keep 25 busy, and on 16 they made 71% of their calls. The two short storms now take turns beside the long one.
These counts cover only the start. Under the old schedule the long storm had the whole machine once the others had ended. Each run now prints every storm's totals.

With the tests of patches, pushes and releases, `.ci/run` took 31.5 minutes once everything was installed, so the goal is just missed. Installing adds about two.
Its 530 jobs took 48,000 CPU seconds: 20,000 for the storms, 10,500 end to end and 5,800 for the catalog. The longest storm took 23 minutes, for 95 faults and 172,000 calls,
and the pool has only ten cores until it ends. Of the catalog's time, over half is the tests of retention under the race detector.

That run had two failures, which the same weights repeated: the tests drew new ones each time, and the weights now decide what becomes a patch. Each test's weights
now follow from its name. `go test ./test/e2e -weights N` tries others.

At first six end-to-end tests ran again on nodes built with the race detector, for about 950 CPU seconds. They found no race. Nor did a rolling restart, which is left out since it costs 300 more.

| Not done | Why |
|---|---|
| Test programs without the race detector | They take only 20% of a storm's CPU time, and 25% of the longest end-to-end test's. The nodes take 70% |
| A cheaper idle hub | Its 52 processes took 0.30 cores on a loaded machine: 0.15 for the control nodes, 0.08 for 40 hosts, 0.05 for stagers and 0.02 for gateways. Half of that is Go's scheduler waking and sleeping, and much of the rest is HTTP for probes and Raft. Polling the key file takes 3%, and the folder 2%. A real gain needs slower timers, which would find faults later |
| More unit tests under `synctest` | The ones that we looked at call their nodes over sockets, and its clock stands still while they wait for one. They first need a network in memory under `rpc` and `remotetest` |

## Lint first, and a pool that grows

By version 7 a run took 40 to 62 minutes, and the last took 51. Lint answered after 26, since it had only idle cores. The goal became 35, with every storm unchanged.

The output of the last run was not kept, and the machine was shared, so **nothing here was measured on 32 cores.** We replayed the pool over `test/schedule/times.txt`, with 40 s for each test that it lacks
and 600 s for the upgrade under load. The two figures are for the longest storm taking 1,290 s and 1,730 s, as it has. Neither includes the setup.

| Change, added to those above it | Minutes |
|---|---|
| None | 41.2 to 45.0 |
| No scripts of known bugs, which pass whether or not their bug shows, and no tests of releases below the floor | 36.6 to 40.5 |
| Room for 24 in the pool after the storms, and not 20 | 34.3 to 38.5 |
| The pool gets 11 more cores when the longest storm has ended, or all the others have | 33.8 to 36.5 |
| **The pool's spare quarter is rounded down, which gives room for 8 beside the storms, and not 7** | **32.6 to 35.1** |
| Not taken: room for 9 on those 10 cores. Tests fail without slack | 31.8 to 34.2 |
| Not taken: short jobs pass a wide one that waits | 0.3 less |

Setup and lint now run together before all that, and we guess that they take 3 to 4 minutes. So we expect 36 to 39, which misses the goal. The replay also gave 41 to 45 for the run that took 51.
What stands in the way is the longest storm: for 22 to 29 minutes the pool has a third of the machine. Running the storms on a second machine would remove that.

The jobs on idle cores were a second path of 43 minutes. `orders` used about 5,000 CPU seconds there, where 60 orders on a quiet machine suggest 1,450. We think that its 32 starved threads
waited for each other at each collection of garbage. So each such job now has 4, and there is one for each package of the catalog and each test of the two longest simulations.
We split those by test and not by seeds, since a test demands that its seeds together reach some rare states.

Threads also limit the pool. Linux here allows 32,768. A cluster had 582 on 4 cores, and we estimate 900 on 32, since Go starts about one for each core in each of 13 processes.
So the pool's jobs keep the 10 cores at a time that they have beside the storms.

Two whole runs on 32 cores then took 38 and 36 minutes, with Go's cache partly warm. Only the second had the machine to itself. For the first 23 minutes the pool ends only about 20 tests, since the rolling upgrade
holds half of its room for 20 of them. One run adds over 20 GB to Go's cache.

## Where the processor time goes

With the Python package a landing took 49 minutes, where the one before took 39. Lint then installed torch for mypy before any test could start, so that check is now a job of the stage `extra`.

`perf` over five end-to-end tests, on a loaded machine, put 53% of the samples in the kernel. One thread of each Go program, `sysmon`, had 14% of all: it sleeps 20 µs at a time, and each such timer is dear on a virtual machine.
The pool's jobs now let Linux end their sleeps up to 1 ms late. Two tests ran three ways at once:

| | User and system seconds |
|---|---|
| As before | 218 + 138 |
| **Timers up to 1 ms late** | **202 + 109** |
| That, and four cores at a time in place of ten | 197 + 110 |

The storms keep exact timers. Tests' own programs, with the race detector, had 20% of the samples, and Python 8%.
The upgrade under load has no idle wait to cut: each of its 17 mixes of releases takes about 20 s, half of it in the stock client's calls.

The next whole run took 39.6 minutes after its setup, for 700 jobs and 59,000 CPU seconds. The longest storm took 30 of those minutes, and a failing one held the other storms' cores for 8 more than usual.
Setup and lint took about 5 minutes with an empty Go cache, since they compile the tree seven ways. **The goal of 35 is missed.** The end-to-end tests start only after 19 minutes, when the longer jobs have left the pool.
