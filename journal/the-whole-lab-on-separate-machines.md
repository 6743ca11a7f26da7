# The whole lab on separate machines

Each question was written here before its machines were borrowed. All runs had 35 GB, two gateways and TLS, and each is one run. Their machines differed, so compare seconds only within a set.

## What gives first?

On one machine the clients and the hub share cores, and there are no links. [The whole lab](the-whole-lab.md) has the answer from 32 machines: short staging, and the smallest run while nodes die.

## Do gateways send one copy of a first version?

They send 1.3, and the stagers' links then bind. [Passing copies on](passing-copies-on.md) has the three runs on 26 machines.

## What does the lab take after those changes?

This is `cbb6ab43`, on 32 machines with no AVX-512, whose floors were nearly twice the first set's. The limit of a beat was 3.09 s, against 1.71. All 911 files that were pulled were the trainer's.

| Case | Before, s | After, s | Its ratio | Goal |
|---|---|---|---|---|
| A calm beat, over its limit | 3.59 | 3.65 | 1.2 | 2 |
| The smallest run, over itself alone | 1.07 | 0.92 | 1.3 | 2 |
| Beside a save, over calm | 4.41 | 4.18 | 1.2 | 1.5 |
| The same while a stager, a gateway and the leader die | 7.98 | 8.81 | 2.4 | 3 |
| The smallest run then | 5.10 | **6.93** | 7.5 | |
| Beside a resume | 5.36 | 5.08 | 1.4 | 1.5 |
| New followers are current: in a calm beat; beside a resume | 22; 47 | 25; 37 | | |
| Staging of 0.9 times the bases: the median of five beats | 10.6 | **12.6** | 3.4 | 2 |

The better ratio of a calm beat comes from the higher limit. The first three calm beats took 5.3 to 6.4 s, and the last three 3.4 to 3.7. We did not find out why.

With short staging, 90% of the runs had ended within 5.3 s from the third beat on. The largest took 7 to 13 s, although hosts sent only 0.3 to 3 GB.
