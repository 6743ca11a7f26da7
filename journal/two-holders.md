# Two holders for each base

## Problem

Each base was on one stager, its keeper. On 101 machines a slow, a paused and a dead stager made a step 1.7, 1.4 and 1.4 times as long. Even in calm steps, some stager had lost up to 46% of its CPU to other
tenants, and ended 0.6 to 2.3 s after the median. Nothing could take its bundles but the gateway, which rebuilt them at ten times the cost, from a base that it read from the same stager.

## Choices

**Two holders, by rendezvous for each base.** A third would not fit: a stager of the full layout has 21 GB for 7 GB of bases. Uploads put a staged copy on the keeper, and one on the second holder unless that is busy, so the extra copy is usually a rename.

| Who codes a bundle | Why, or why not |
|---|---|
| The holder that this gateway has sent less to | It sees a sixth of the load, and work that is queued cannot move |
| A few bundles under way for each gateway and stager | Six gateways still leave a slow stager with twenty, and the queue that is fair between runs moves to the gateways |
| Stagers grant turns to gateways | Unused turns must be given back, and the calls race with the bundles |
| **An offer to each holder, and the body to the first that has a place** | The stager's own queue, lookups and fairness stay as they were, and gateways share nothing. It costs one round trip, beside the lookup |

A cancelled call loses its connection, so an offer is withdrawn by ending its body.

A bundle whose previous version is in memory costs 0.4 of one that is not. So the second offer waits for 0.3 s, and a keeper passes on a bundle that the other holder coded last. Work that has moved stays moved.

**A late bundle is coded twice,** after twice the usual time, or 0.5 s in which its stager answers no probe. The second `RecordPack` is like any bundle that is sent again, and the feed keeps one record.
At first any stager with a free place took such a bundle. On a machine whose cores were all busy, that repeated 6% of the calm steps' bundles. It now needs idle cores, within a budget of one in five.

**A stager that lacks the base says so,** and is made to fetch it only if no other gets on for 1.5 s, or for 4.5 s if that one answers probes. So an added stager gets no work until it is filled.

**Holders fill each other between steps.** The one that made a patch tells the other, which fetches what it lacks to read that bundle. That one rule covers bases, packs and chains. It costs one more copy of the patch in each step.
Extra copies that gave way before everything else would never get room, since old packs fill a shelf in time. So packs that a run has left behind go before them.

**The gateway no longer races a late patch.** It still rebuilds for forks, and for patches that a stager declines. After 30 s the client is told to send the bundle plain.

**Packs wait while more is coming.** The plan was a hint from the trainer. But the gateway has the bundle's offset and its base's size, and no trainer hashes a file at over 2 GB/s. That bounds the time left from below, for released trainers too.
A pack waits for that long, and 0.8 s at most. On a simulated clock, 100 bundles that come 35 ms apart make 11 packs in place of 100, and the last ends no later. Files under about 1 GB gain little.

## Measured

A model of a full step on a simulated clock runs the gateway's real rules (`patchplan/offers_test.go`): 2,100 bundles of 0.24 CPU s, 20 stagers of 8 cores, 6 gateways. It leaves out links, the leader and what a move costs. Seconds until the last bundle is stored:

| | Calm | Tenants take up to 45% | One is slow | One pauses | One dies | Three are added |
|---|---|---|---|---|---|---|
| One holder | 4.14 | | 10.48 | 4.44, with 76 bases fetched at no cost | | |
| Two, and a repeat after three times the usual | 3.71 | 4.32 | 4.52 | 3.98 | 3.91 | 3.71 |
| After twice the usual | 3.71 | 4.32 | 4.37 | 3.99 | 3.91 | 3.71 |
| Both moves and repeats need idle cores | 3.90 | 4.66 | 4.52 | 4.06 | 4.05 | 3.90 |
| **Only repeats do** | 3.73 | 4.35 | 4.42 | 3.99 | 3.98 | 3.73 |

With all stagers at half speed, nothing is coded twice.

These are one run each of `bench scale --servers 0 --seed 1 --stagers 5 --spare 2 --rest 5s --steps 12 --faults 3:slow,5:paused,7:slow,9:added,11:dead`, on four cores of a heavily loaded machine.
All stagers share those cores and get five bundles each, so the run shows little of a backlog, and a fault that meets a stager with few bundles costs nothing. Both builds have chains of patches.

| Seconds to the commit | One holder | Two |
|---|---|---|
| Calm, median | 3.4 | 3.3 |
| A slow stager, twice | 3.6, 6.1 | 3.5, 4.1 |
| Paused | 5.0 | 3.7 |
| Two added, 5 s earlier | 7.6 | 3.6 |
| Dead | 3.3 | 3.4 |
| Stagers' CPU in calm steps, fills included, s/GB | 2.9 | 4.1 |

The second run was before repeats needed idle cores. Its seven calm steps coded 10 of 169 bundles twice and moved 15, and two of them had large fills.

## What separate machines showed

These are single runs of 35 GB on 26 machines, with 5 stagers of 8 cores and a rough fleet. Their tenants differed, and the third had other machines.

| | One holder | Two (`d9b41de6`) | Two, again (`b982b4ea`) |
|---|---|---|---|
| The first push, s | 136 | 303 | 73 |
| From the last rank's reading to the last stored bundle, s | 0.8, 1.6, 0.2, 0.4, 0.2, 0.2 | 0.1, 0.2, 0.1, **5.0**, 0.15, **10.7** | 0.1 to 0.3 in all ten, with a slow and a paused stager too |

In the third run, the steps with a slow and a paused stager took 0.91 and 1.17 times a calm one. But the slowest rank bound every step, and the stagers had time to spare, so that says little of a backlog.
A pack held 8 bundles. Eight calm steps coded 146 of about 4,200 bundles twice. The first step had stagers send 41 times the patch, for the fills.

The second run's logs were lost. Most likely one of its stagers was starved. Reading the code gave three faults that fit, and the model shows none of them. These changes came after all three runs, and are not measured:

| Fault | Change |
|---|---|
| Two of a bundle's three copies were bound to its holders, so a slow stager got twice as many as before | The second holder has only a head start |
| A pack that waited 1.5 s for a top-up made all its bundles look stuck. Each was repeated, and then forced on stagers without its base | The longer patience for a stager that answers, and idle cores for repeats |
| A stager that was down for 3 s had all its bases copied to the others | That waits for 20 s |

We also suspected memory, since staging there is on tmpfs and the extra copies take 6 GB more. The third run showed no such pressure.

## Left

- Nothing here has been measured at 140 GB, and no dead or added stager on separate machines.
- An extra copy that the first version's surge has evicted is filled only after the first step.
- A step now waits for its bases' top-ups, where the gateway used to stage such a bundle plain after 1.5 s.
- A commit still tops up first if a host of a base is down. [Counting the holders' copies would not end that](top-ups-and-steps.md).
- `hf upload` still goes to the keeper alone. Its gateway has the bytes, and stages them plain if the patch is late.
