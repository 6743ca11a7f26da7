# Measuring with patches

The manual's figures came from many commits, and half of them from before weights were stored as patches. So we measured again once the features were finished.
These are all the runs, in their order, on a quiet AMD EPYC with 32 threads and no AVX-512. [The manual](../docs/performance.md) has the commands.

## Steps and uploads

`5e3215fb` ran in turn with the fifth release, `d8ac3a65`. That pushed two steps by `hf upload`, and its figure is the quicker of them.

| | `5e3215fb` | `d8ac3a65` |
|---|---|---|
| A step of 1 GB to 16 servers, s | 2.16, 2.05, 2.14 | 20.0, 19.2, 20.8 |
| Its push | 0.88, 0.84, 0.87 | 8.4, 8.2, 8.3 |
| The rival's step | 4.02, 4.09, 4.03 | |
| CPU s/GB: the trainer | 2.77, 2.78, 2.75 | 11.2, 7.8, 8.3 |
| The hub | 6.99, 6.59, 6.91 | 42.6, 36.1, 38.9 |
| A server | 1.93, 1.90, 1.94 | 13.0, 9.6, 10.9 |
| A step of 4 GB to one server, s | 2.84, 3.10, 3.28 | |
| The rival's | 2.84, 3.12, 3.19 | |
| `hf upload` of 1 GB, the quicker of two: new, s | 2.16, 2.12, 2.11 | 2.16, 2.17, 2.50 |
| Trained | 2.33, 2.19, 2.26 | 2.31, 2.11, 2.43 |
| Trained, with nothing cached | 2.35, 2.17, 2.20 | 2.16, 2.20, 2.35 |
| Ten trained versions: sent to the hosts. They kept 0.115 each time | 0.130, 0.127, 0.128 | |

At `b2688d18` the last two uploads had taken 1.14 and 1.30 times the release's. Those runs had one push each, so some of the gain may come from taking the quicker of two.

## Downloads

| A trained version of 1 GB, s | `ecdca3ce` | `d8ac3a65` |
|---|---|---|
| `hf download`, warm | 1.01, 1.11, 0.94 | 1.32, 1.57, 1.52 |
| On a full link | 4.64, 4.68, 4.52 | 4.00, 4.20, 4.07 |
| Cold | 2.69, 2.99, 2.71 | 2.21, 2.46, 2.20 |
| `granary pull`, cold | 3.03, 3.24, 3.17 | 1.85, 1.92, 1.84 |
| The first version, which is plain: `hf download`, warm | 1.33, 1.75, 1.29 | 1.57, 1.56, 1.37 |

## Three figures are worse than before

The manual's other runs on one machine are of `ecdca3ce` too, with no release beside them, and on a busier physical host.

| | [Before](earlier-figures.md#before-weights-were-stored-as-patches) | Now | What we know |
|---|---|---|---|
| A warm pull, over the yardstick | 1.04 | 1.18, in one run | The last row above shows no loss |
| A first `hf upload` of 4 GB, over the yardstick | 1.33 | 1.60, in one push | At 1 GB it is as quick as the release |
| One gateway's GB/s: plain; with TLS | 21.0; 7.1 | 19.5, 18.4, 19.8; 6.3, 5.7, 5.6 | [Our own cipher has gone](sealing-and-tls.md) since |

[Runs on different days have misled us before](an-early-first-bundle.md#two-ratios-that-seemed-to-have-risen), so these neither show a loss nor rule one out.

## What changed afterwards

`05065a93`, which checks a key's tables, came between the two commits. After both came `c228b7a5`, which gives patches more of a gateway's memory, and fixes for stalled machines. None was timed by itself.

## The final code

`8cb1e10a` has all of those. It ran in turn with the release, to settle the first two figures that looked worse. The manual's rows for these commands are from these runs.

    bench ship --parts pulls --size 1GB --repeats 1
    bench stages --size 4GB --fleets calm --repeats 1 --pushes none --no-read-back
    bench step --fleets calm --steps 5

| | `8cb1e10a` | `d8ac3a65` |
|---|---|---|
| A warm pull of 1 GB, s | 1.62, 1.41, 1.45 | 1.31, 1.29, 1.39 |
| Over the yardstick | 1.09, 1.07, 1.04 | 1.05, 0.97, 0.95 |
| A cold one, s | 2.43, 2.15, 2.35 | 2.89, 2.07, 2.01 |
| With slow hosts | 2.58, 3.03, 2.79 | 3.02, 2.57, 2.55 |
| A first `hf upload` of 4 GB, s | 5.92, 5.11, 5.69 | 8.66, 5.12, 5.80 |
| Over the yardstick | 1.38, 1.24, 1.39 | 2.23, 1.21, 1.42 |
| A step of 1 GB to 16 servers, s | 2.29, 2.13, 2.10 | |
| Its push | 1.07, 0.96, 0.89 | |
| The rival's step | 4.10, 4.01, 4.12 | |
| CPU s/GB: the trainer | 3.04, 2.86, 2.75 | |
| The hub | 6.34, 6.96, 6.55 | |
| A server | 2.37, 1.96, 1.91 | |

The upload shows no loss. The warm pull does: it meets its goal, but was slower than the release's in every pair, and its median by 11%. We have not looked for the cause.
The step is as quick as at `5e3215fb`. Its push was slower in all three runs, but that commit did not run beside it.

### Really trained weights

SmolLM2-135M-Instruct was trained on Python's documentation and source, by AdamW at a rate of 1e-5, and saved as bf16 at every fifth step from 20 to 65. The passes ran in fp32, since this processor has no bf16 instructions.
Each run took those ten files of 269 MB through a new `granary up --host-latency 50ms --host-bandwidth 12.5MB`, two seconds apart, and every pulled file equalled the pushed one.

| Seconds | `granary push` | `granary pull --no-peers` | Sent |
|---|---|---|---|
| The first version | 0.76, 0.72, 0.70 | 0.41, 0.41, 0.42 | 232 MB |
| The median of the other nine | 0.53, 0.50, 0.51 | 0.46, 0.43, 0.43 | 5.1 MB |
| The range of all 27 | 0.46-0.57 | 0.39-0.47 | 5.1-5.5 MB |

The clients' links had no cap, so here a patch saves bytes, but little of a push's time and none of a pull's.
