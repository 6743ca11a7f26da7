# CI in 20 minutes: missed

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
