# Servers that are behind, frozen gateways, and small files

## A server that has missed steps

At full size one missed step took 2.9 s, where a pull's limit is about 1 s. We put one follower behind a proxy that logs each request, stopped it during some steps, and woke it.
It had 200 MB in two files, on a link that takes 0.65 s for a step, as at full size. With a round trip of 320 ms its waits stand out even on a busy machine:

| After waking | Before | Now |
|---|---|---|
| The news in its socket is of the step that it has missed | It fetched that step's pieces, or its early ones into the spares | It asks again: 1 round trip |
| Finding the guess wrong, behind those pieces on the link | 1 to 2, and the cancelled requests lost their connections | |
| The head again, the listing, the plans | 3 | 1: the listing comes with the news |
| The tracker's answer for the earlier step | 1, while the link carried only the last step | None if its fleet has no other member |
| The pieces, and the last look | 2 | 2 |
| Bytes, where two steps are 2.85 MB | 3.3 MB; 4.3 after `--early` | 2.9 |

So it waited for little but the link, and wasted up to a whole step of that. It makes one pass over the weights for each step, and hashes in the last. Spoiled spares cost one more.

A process knows that it was paused because a timer of its own has not run for 2 s. If that outlasted its connections, it opens them while it asks.
All the steps of a chain now ask the tracker who has them. The last one used to inherit the fleet's sources, which hold nothing under the commit's name after `--early`. We did not time that change.

| At 80 ms, s. One run of each build, on four cores of a busy machine | Before | Now | The link and two round trips |
|---|---|---|---|
| A usual pull, without `--early`, three times | 0.85-0.89 | 0.86-0.90 | 0.81 |
| One missed step, three times | 1.84-1.87 | 1.67-1.68 | 1.45 |
| The same after 32 s, with no connections left | 2.04 | 1.86 | |
| Five missed steps | 4.67 | 4.35 | 4.07 |

That is 1.9 and 5.0 times a usual pull, so **both goals are missed where the link binds,** as they must be: the server takes two and six times the bytes. It is within 1.15 and 1.07 of its own limit.
The goals can be met only where the cores bind a usual pull. `bench scale --no-early --faults 3:missed,5-9:missed` times all three. It has not run at full size since.

The hub spent 0.85 CPU s/GB on one missed step before and after. It spends about two thirds of that when idle for as long, which leaves 0.3. Five steps left 0.9. `missed_N_hub_cpu_s_per_gb` includes the idle share.

| Option | Why it was not built |
|---|---|
| Keep the pieces of the wrong guess for the chain | It would save one round trip of 4.6, and needs requests that outlive their try |
| Chains in the preview | The same gain. Followers that hold different versions would no longer share one preview |
| Fetch a chain's pieces by their place in the file | On paper it gains nothing for one missed step, and 0.15 s for five |

## A frozen gateway

A follower's request is held for 10 s, so it took 15 s of silence to show that the gateway had frozen.

| Option | Verdict |
|---|---|
| Hold two requests on two gateways | Twice the previews and lookups, and a balancer may give both to one gateway. Not built |
| Hold for 1 s | Ten times the access checks. Not built |
| Interim answers, `102` | Some proxies take them for the answer. Not built |
| **An empty line every 400 ms, and an empty message among early pieces** | No lookup. A follower leaves after three are missing, which took 1.5 to 1.6 s in three runs |

It expects pulses only once one has come by itself, and doubles its patience each time that it leaves. So an old gateway, a slow leader or a proxy that buffers costs a few requests, and no news.
After a pulse the hub can no longer refuse, so it ends the answer and refuses the next request. A balancer that sends the follower to the frozen gateway again costs 2.8 s more.

## Many small files

A second folder of 600 recordings of 80 kB resembles nothing in the first, but by our reading the hub compared a quarter of them, at about ten calls to a stager each. Its index of the bases took one call for each file.

| Seconds until planned, and the hub's CPU for the whole pull | Planned | CPU |
|---|---|---|
| Before, once, while the machine was busier than for the other rows | 11.1 | 23.6 |
| The index is read a megabyte at a time, and each file that is compared in vain leaves out one more megabyte | 1.01, 1.55 | 3.7 |
| A small file is read once, whole | 0.54, 0.64 | 2.0, 2.1 |
| Release 7, which patched no such file | 0.28, 0.35 | 1.4, 1.6 |

The whole pull takes 1.10 and 1.17 s, against 1.01 and 1.09. Weights that follow 50 MB of such files can lose their patches for 10 MB. That touches only patches that no trainer has pushed.

**A wrong guess:** that weight files under 256 KiB are pulled whole. [Matching by bytes](matching-by-bytes.md) had already lowered that to 64 KiB: 400 files of 150 kB pull 0.64 MB of 60. A test now guards it.
