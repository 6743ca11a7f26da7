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
