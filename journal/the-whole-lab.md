# The whole lab

## Problem

At `2b018913` the lab's parts got in each other's way: the smallest of 21 runs took 5.6 times as long as alone, a step beside a state 4.2 times calm, and short staging cost 4.7 times.
The load had never run as a whole. `bench lab` now plays it, on the places and meetings of `bench scale`, whose one run became a special case. It replaced `bench beside --parts state`, and with that went the only run that lost a provider during a save.

## Before any change

This is one run on 32 machines: 35 GB in 21 runs, one user, a state of 6 GB, six stagers and 180 rough hosts. All 629 files that were pulled were the trainer's.

| Case | Seconds | Ratio | Goal | `2b018913`, on one machine |
|---|---|---|---|---|
| A calm beat, over its limit | 3.6 | **2.1** | 2 | 3.2 |
| The smallest run, over itself alone; if it begins at the peak | 1.07; 1.06 | 1.3; 1.3 | 2 | 5.6 |
| The slowest step beside a save, over calm | 4.4 | 1.2 | 1.5 | 4.2 |
| The same while a stager, a gateway and the leader die | 8.0 | 2.2 | 3 | 8.9 |
| Beside a resume | 5.4 | 1.49 | 1.5 | 2.8 |
| Staging of 0.9 times the bases, over ample room | 10.6 | **3.0** | 2 | 4.7 |

So [the stagers' queues](a-stagers-backlog.md) had already mended the smallest run. But these beats are short, and most bundles began from a version in a stager's memory, which the real lab's 3.8 TB would not.
While nodes died, the smallest run took 5.1 s. We have not looked into that.

## Short staging

In the fifth beat only 38 of 533 bundles needed their base, yet stagers made about 1,700 reads of hosts. Packs gave way to bases, so one fill of a base evicted the packs of dozens of bundles, which then waited for slow hosts, a few at a time.
Now a pack that was made or read within two beats goes last. A stager learns the beat from how often its bases are wanted.

| One run each | Before | After |
|---|---|---|
| Four loaded cores, 1.3 GB, steps 3 and 4: bundles that waited for hosts | 81%, 73% | 51%, 54% |
| There, transfers of shards in each step; MB | 1,295, 1,581; 447, 543 | 518, 497; 523, 616 |
| 32 machines: transfers in beats 3 and 5 | 14,289, 16,816 | 2,599, 2,286 |
| There, the five beats, s | 17.2, 10.6, 8.3, 11.7, 10.0 | 12.7, 9.0, 9.5, 13.3, 5.9 |

**The reads fell to a sixth, and the time did not clearly fall. The goal is missed.** What is left:

- **Keepers are uneven.** One stager had 112 of the 533 bases and room for about 80, while two others had room for extra copies. In the beat of 13.3 s, the others were all but idle after 7.
  A base that its keeper has no room for should move to its second holder, and count as a base there. That is the next thing to build.
- **Each step evicts 5 to 9% of the bases,** for the three staged copies of its packs and for the feed. Between steps that room goes to extra copies, and not to the missing bases.
- **Some packs were still lost:** in that beat, one stager had 44 cold bundles and read only 243 MB. Second tries within a step shortened the learned beat, which is the likely cause. That is mended, and not measured again.
- A base that only partly fits is read whole from the hosts.

## Beside a state

Bulk work paused for the first 1.5 s of a step, and after that only on full cores. Real steps are longer, and leave cores idle while the link is full. Placements cannot pause, and all began in the first gap.
Now uploads keep only their quarter of the time for the whole step, and placements wait for its end, by at most 20 s. Steps have that right for a minute, and earn back half of the time in which they leave a node alone.

These ran in turn on four shared cores, with 500 MB in three runs, a state of 1 GB, and stagers' links capped at 40 MB/s.

| The beat beside the state, s | Calm | Before | After | The state is placed: before; after |
|---|---|---|---|---|
| Dense steps, two pairs | 6.3 to 7.9 | 10.5, 13.3 | 8.8, 8.4 | 37, 40; 44, 37 |
| Tuned steps, three pairs | 2.2 to 4.8 | 4.0, 4.0, 3.1 | 2.4, 4.6, 4.0 | 32, 32, 31; 31, 32, 36 |

Short steps gain nothing that shows. A resume does not give way: a whole job waits for it, and new servers take the same path.

## Found by reading

No run was large enough to meet these, so each has only a test on a simulated clock.

| At the target's size | Now |
|---|---|
| The run with the most work left waited for all the others | One turn in eight goes by age |
| A bundle that was queued for 30 s was staged plain, at several times the cost, just when the hub was behind | If two working stagers have queued it, its client sends it again. One queue alone may be a slow stager's |
| So were cold bundles beyond about 200 on a stager | They wait, without their bodies |
| A user's bundles took a gateway's memory in order of arrival | The repository that has least goes first |

## Noticed

A pack of the lab has under two bundles, since a small run gives each stager only one or two. So commands follow runs times stagers, as well as bytes.
