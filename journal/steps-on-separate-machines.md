# Steps on separate machines

## The question

Does a step's time stay flat when its size, ranks, stagers and servers all grow eightfold, over real links?
One machine cannot say, since eight shares there divide the same 32 cores and pass through loopback. Nor can it cut the power of one node while the others run.

The plan is one share of 12 GB against eight, through two sites, beside `d8ac3a65`. A share is a rank, three stagers and a server in each site.
Three is the fewest stagers that a hub can have, so eight shares need 48 machines, and the control nodes and gateways seven more.
One share and the faults come first, on 15 machines. The other 40 are added only for the eight shares.

## The answer

**It does not stay flat.** A step of 12 GB took 15 s, where `d8ac3a65` took 117 s. One of 96 GB took 33 s, and its push 2.8 times as long as one share's, where the goal is 1.3.
That needed gateways with more memory. **With the default of that time, servers took 330 to 450 s or more to pull that step.** Power cuts lost nothing that had been committed.

## Method

The code is `9ed9d45a`, which still had our own AES-GCM. The machines were virtual AMD EPYCs with AVX-512, and 4 GiB for each core.

| Role | One share | Eight | Cores of each |
|---|---|---|---|
| Ranks, each with 16 files of 750 MB | 1 | 8 | 8 |
| Stagers of 9 GB | 3 | 24 | 4 |
| Servers, half of them 20 ms away and half 80 ms | 2 | 16 | 8 |
| Gateways; control nodes | 4; 3 | 4; 3 | 8; 2 |

`bench deploy` ran the hub, with TLS on every hop, and 140 calm hosts on the disks of the stagers' and gateways' machines. Checkpoints, staging and caches were on tmpfs.
Versions came from the generator's `--change step`, which changes 2% of the weights. All ranks began `granary push --part I/N` together, and the clock ran until the last `granary pull --follow --site` had printed its line.
The next step began 23 to 42 s after the commit. After each switch, OpenSSL's SHA-256 of the server's files was compared with the rank's, and none differed.

- **Each server pulled only one rank's files,** since none could hold 96 GB. So servers had no peers, and no room for the hidden copy that spares them new pages.
- Except in the first row below and for `d8ac3a65`, servers began with generated files in place of a first pull.
- The network is a tunnel that takes the machines' own CPU. Over 3 s, one TCP stream and eight carried 0.13 to 0.24 and 0.23 to 0.43 GB/s within the hub,
  0.12 and 0.40 to the near site, and 0.029 and 0.18 to the far one. So each site's cap of 10 Gb/s was far off.

## Steps

Each row is one run, in seconds. A and B are two sets of machines. *Large* gateways have `--memory 28GiB --cache-size 4GiB`.

| Shares | Code, gateways | Set | Steps | Until the commit | From then on | Median step |
|---|---|---|---|---|---|---|
| 1 | Default | A | 1 to 5 | 5.1, 5.9, 9.2, 9.3, 6.6 | 10.2, 8.7, 9.6, 8.7, 8.6 | 15.3 |
| 1 | Large | B | 1 to 5 | 6.1, 6.6, 10.7, 9.5, 7.3 | 8.9, 7.2, 7.9, 6.5, 7.2 | 14.9 |
| 1 | Large, the same hub | B | 6 to 10 | 8.6, 6.3, 13.1, 8.1, 13.4 | 6.8, 6.8, 6.8, 6.2, 6.7 | **15.4** |
| 8 | Default | A | 1 to 5 | 10.4, 25.8, 14.7, 17.2, 13.0 | **330 to over 450** for step 1 | |
| 8 | Large, the same hub | A | 6 to 10 | 22.3, 25.1, 41.4, 24.0, 22.7 | 10.8, 9.8, 10.0, 9.1, 9.4 | **33.1** |
| 1 | `d8ac3a65`, `hf upload` 2.10.0 | B | 1 to 3 | 58.0, 59.9, 64.5 | 57.9, 57.0, 57.1 | **116.9** |

Steps 2 to 5 of the eight shares were pushed while the servers were still loading the gateways with step 1. A rank sent 116 MB for a step, and a server fetched 108 MB.
First pushes took 83 and 56 s for one share, 145 s for eight, and 74 s with `d8ac3a65`. That release knows no sites, so its two servers shared their fetches.

One rank's machine was taken from us at the end, so steps 9 and 10 cover seven ranks and their 14 servers. For that reason and for lack of time, **`d8ac3a65` has no run with eight shares.**

## Stages and floors

`bench roofline --paths none` ran on the 55 machines of A. The medians in CPU s/GB were 0.05 for a copy (0.04 to 0.14), 0.60 for SHA-256 (0.51 to 0.70), 0.21 for that of 16 files at once,
and 0.78 for a new file (0.51 to 1.11). The floors add up such medians [as `bench step` does](../bench/roofline/step.go), with new files for the server.
The other columns are medians of steps 6 to 10, for the median rank or server.

| Seconds until | Floor | One share | Eight |
|---|---|---|---|
| A rank has read its files | 1.4 for its cores; 0.5 to 0.9 for its link | 6.7 | 9.8 |
| Its last bundle is stored | 1.4 for the stagers' cores, meanwhile | 8.2 | 20.9 |
| The commit has returned to all | The same | 8.6 | 24.0 |
| From then: a near server has the patch | 0.3 on eight streams; 0.9 on one | 2.6 | 3.5 |
| A far one has | 0.6; 3.7 | 5.5 | 6.4 |
| The far one has checked its files and switched | 1.8 for its cores, meanwhile | 6.7 | 8.5 |

| CPU s/GB | Floor | One share | Eight |
|---|---|---|---|
| A rank | 0.95 | 2.0 | 2.0 |
| Stagers | 1.4 | 3.4 | 4.3 |
| A server, until it has switched | 1.2 | 3.2 | 4.2 |

So processor time grows nearly in proportion, and it is the wait for the stagers that does not. With eight shares they were under a fifth busy.
We sampled the goroutines of two of them 24 times. On one, most bundles waited for span memory, while others were fetching from other stagers' kept copies. The second stager hardly waited.
Over ten steps, kept copies served 3.4 GB with one share, and 38 GB with eight. Our guess is that a span holds its memory while it fetches the previous version's pack,
which is seldom on the same stager once there are 24, and that the slowest stager then holds every rank back. The first step, which needs no earlier pack, took 10.4 s. **The guess is untested.**

## The gateways forget a large step

Gateways kept [the trainer's patch](a-servers-step.md) in three quarters of a sixteenth of their heap. With the default `--memory` that was 99 MB each, or the patch of 10 GB of weights.
The step of 96 GB is 925 MB, so four gateways had dropped over half of it by the commit. They then rebuilt both versions to code the patch again, until servers gave up on patches and fetched plain bytes.
Fourteen servers took 330 to 450 s and 5.4 to 9.6 GB each, and their files were right. We stopped the other two.

We restarted only the gateways, with room for about 850 MB each, and gave the servers the fifth version. The gateways then coded no patch at all, and pulls took 10 s. Nothing on one machine had been large enough to show this.

Since `c228b7a5` the patches also get part of the cache's memory, so a default gateway keeps about 900 MB of them. **That default has not run on separate machines.** A step that outgrows it will be as slow as this one was.

## Power cuts

This used 15 machines, with five stagers, and smaller files, since only 8 GiB of each disk can lose its unsynced writes. Stagers and control nodes had their folders there.
Gateways and hosts kept their power. Cleanup ran every 10 s, with a grace of 5 minutes. For nine minutes, three clients ran at once:

- Four ranks pushed steps of 2 GB, and each step was released to four followers in the two sites, every second one after `--prepare`.
- `hf upload` sent trained versions of 1 GB.
- `hf upload` sent four versions of 200 MB at a time, which the hub recodes in the background.

| Power was cut to | During | The client |
|---|---|---|
| Each control node, and two stagers, at set times | The load | Every command succeeded |
| All five stagers, for 5 s | A push | Took 13 s. The median push took 2.5 s |
| A control node and a stager, for 18 s | A release | Took 2.8 s. The median release took 1.6 s |
| All stagers and control nodes, for 5 s | A release | Took 8.5 s |
| All stagers and control nodes, for 20 s | Recoding. Four stagers were first frozen when their stacks showed a job | A push took 39 s |
| All stagers and a control node, for 20 s | Recoding, with two frozen likewise | A push took 30 s, and **one `hf upload` failed** |

Then the far site was cut off for 60 s as a release began. The near one switched in 0.7 s, and `--wait` failed after 31 s, naming the two far followers. They had switched 2 s after the link was back.

**All 110 acknowledged commits read back with the right SHA-256:** 59 steps and 51 stock uploads, of 165 GB. Caches and kept copies were dropped first. Half came by `granary pull`, and then half by `hf download`.
After each of the followers' 236 switches, their files were those of the commit.

The failed upload got a 400, "part 2 was not uploaded, or has been cleaned up", 16 s after the cut, and 503s before. By the code, stagers are declared lost after 15 s,
and `ingest.Join` takes a part on lost stagers for a missing one. Nothing was committed, but the message misleads.

## A projection

This is a straight line through two points, so trust it little. Each further share added 2.5 s, with the gateways and control nodes fixed.

| Size | Ranks; stagers | Projected step | Target |
|---|---|---|---|
| 140 GB | 12; 36 | 42 s | 30 s |
| 1 TB | 84; 252 | 220 s | 120 s |

The times are for a calm fleet, gateways that hold the whole patch, and servers that each take 12 GB. One that takes all, at 4.2 CPU s/GB on 32 cores, would need 18 s or 130 s in place of 10.
Real links are faster than these tunnels, which should shorten the stagers' wait if our guess is right.

## Mistakes in the run

- The machines' environment had `HF_HUB_DISABLE_XET=1` and timeouts of its own, and we had not cleared it. So the stock uploads under power cuts went by LFS, and **none by Xet.**
  All 55 `hf download`s then died in Python, with "timeout is too large". We cleared the variables and ran those again. The run of `d8ac3a65` came later, and used Xet.
- The hosts' disks were nearly full by the time of that read-back.
- We pushed five steps of 96 GB before we looked at the servers, which spoilt four of the timings.
