# Silent peers, and cold ones

## The problem

A lab replaces 30% of its 2,500 servers each hour, so every step meets dying and cold peers. The others' slowest steps then took up to 6 s in place of 1, and nobody knew why.
A cold server in mid-run took 2.5 to 3.7 times as long as a join at rest and one step.

Each stripe of a step enters a site through one follower, so the whole site waits for a follower that is gone. Only the tracker could give its stripes to another:

| The follower | What the others waited for | About |
|---|---|---|
| Died before the step | The end of the gathering, and then somebody's next announce | 0.4 s |
| Froze after its first announce | That announce said that it was waiting for the hub. The excuse held until it was forgotten | **6 s** |
| Froze with a request under way | Three times a first guess of 1 s, before the part was asked of another | 3 s |

The first row was measured. The other two are read from the code, and a test of the tracker covers the second. No strike of the benchmark hit their windows, so it shows 1.4 to 1.7 times calm and not 6.

A cold server had another trouble. Its peers switch to the next step while it pulls, and a local folder then has other bytes at the same paths. It took the rest from the hub.

## Options

| For a silent peer | Verdict |
|---|---|
| Shorter timers at the tracker | Each move costs a round trip to the hub before the fetch can begin, and a second before other racks hear of it. Not built |
| Whoever lacks a part for long fetches it | Behind a slow link everybody does. Not built |
| Heartbeats in the list of offers | Release 7 takes an empty batch for an error. A `HEAD /hello` needs no new form, and goes only to the sources that a server depends on |
| **A deputy for each follower** | The tracker names the next three followers of a ring as *wards*. A deputy probes them, and does the duties of those that are silent, until they answer. It asks nobody |

A probe is overdue after 50 ms and two round trips, or an eighth of the pull's age. A false alarm costs a few pieces fetched twice, so the limit can be that short. Time for which the prober itself was held up does not count.

| For a cold server | Verdict |
|---|---|
| It starts again at each step, and patches what it has | Each step costs a pass over its drafts, and it never ends if steps come faster than that. Not built |
| **Its sources keep the old files open** | It ends whatever the beat. They also keep the patches that it will need next. That takes a third version's room on about twelve servers, which a pull can take back |

## Measured

`bench sites --churn` ran on four cores of a busy machine, with the hub 80 ms away. All the followers share those cores, so a calm step is slow and the ratios err low. Each column is one run unless it has several figures.
The builds were not timed in turn three times, and the later ones have other changes too.

| Twelve followers, 48 MB (`measure.sh churn`) | Before | After, in three builds |
|---|---|---|
| The median pull: calm; while one freezes or dies and one joins | 0.44; 0.76 s | 0.46; 0.60. 0.57; 0.63. 0.50; 0.55 |
| p95 under churn over calm | 1.42 | 1.14, 1.09, 1.11 |
| Copies of the patch over the link under churn, median | 1.06 | 29 with deputies alone; then 1.00, 1.06 |
| Copies over the link of a lost site | 2.26 | 2.13, 2.13, 2.26 |

Deputies alone made the 29: the others now switched before the joiner had ended. That is what keeping the old files gains by itself.
The lost site misses its goal of 1.25 at this size, which has one part for each stripe. We did not find out why.

| Four followers, 192 MB, and a joiner slowed to outlast five steps (`measure.sh cold`) | Before | After |
|---|---|---|
| The share of the checkpoint that it took from the hub | 0.89 | 0.00 |
| Its time, over a join at rest and one step | 1.37 | 1.47 |
| Copies over the link of a lost site | 1.13 | 1.05 |

The joiner was bound by its own pauses, so its time shows only that it converges. It does not show the 2.5 to 3.7 of separate machines, nor a gain.

A dense step of 256 MB, which is a patch of about 51 MB, went to six followers behind one link of 25 MB/s in 3.1 s, where the link needs 2.2. It crossed 1.00 times.
The patch of 1.4 GB needs separate machines, and so does the wider window for far peers, which no run here exercised.

In the simulation, a step of 64 MB to 80 followers in racks takes 0.68 to 0.72 s calm, and 0.65 to 0.72 when a tenth of them are absent, frozen or killed.

## What went wrong

- **Covering for any ward that was avoided** took a calm simulated release from 1.27 copies to 1.57, since peers that are merely slow get avoided too. A deputy now covers only for one that has failed.
- **Wards and probes for single pulls** broke the simulation's limits for slow peers and for those that offer nothing. The simulated servers then also woke at other times, so part of that may be chance. Only followers have wards now, and only steps have probes.
- When the tracker gave a silent ward's stripes to a third server, the deputy went on, and a long step crossed the link 1.24 to 1.38 times. It now cancels those requests. That was not measured again.
- A silent ward's request turned late, so it was avoided as slow, and its deputy stopped covering: 2.2 s in place of 0.7.
- Other racks knew only the follower that fetches a stripe from the hub. They now also watch the three that may cover for it.

## The storms

A wrong patch costs a follower only bytes, so no promise about bytes can catch a bug in the feed. Two followers now take the ranks' steps, and before the storms a step and a chain must cost no more than their patches.
That catches a wrong record and a chain in the wrong order.

## What is left

- With a fifth of 80 simulated followers freezing in one step, one run in twelve took 1.65 s in place of 0.70: three neighbours and all the first one's sources in other racks had frozen. The test has a tenth.
- A rack that falls silent whole has no deputy. Its stripes move after about 2 s.
- A follower that patches its only copy in memory cannot keep the old one. Nor does one on tmpfs with less than twice the checkpoint free. Their cold peers take the rest from the hub, as before.
- A server that joins between a commit and its peers' recipes takes parts from the hub until they have those.
- A piece is passed on only once its signature is checked. Passing on unchecked bytes would save about one piece's time on each hop, and let a liar spoil more than its own takers' fetches.
- Whole parts have travelled between peers coded by byte planes [since before](pull-peers.md#what-peers-send).
