# What a step has left over its floors

## Problem

A step of 1 GB to 16 servers should take half the rival's time, and the hub and a server 1.5 times their floors. We looked for a small change that would close the gap, and found none.

`bench step --fleets calm --steps 5` ran three times on a quiet Zen 3 with 32 cores. The step took 2.17, 2.17 and 2.04 s, and the rival 4.01 s in one run.
The hub took 2.4 to 2.5 times its floor, and a server 2.0 to 2.5. **All three goals are missed.**

## The time

These are differences between the medians of those runs. The push is that of the nine steps whose blocks are stored as they came.

| Until | Seconds | What binds |
|---|---|---|
| The first bundle leaves | 0.09 | The trainer's cores. The hub is idle |
| The last leaves | 0.33 | The same, while the hub works |
| It is stored | 0.30 | The hub's eight cores |
| The files are checked and committed | 0.04 | Calls between nodes |
| The trainer's start and exit | 0.05 | |
| The servers have the news | 0.04 | The gateways' beat of 50 ms, and half a round trip. This row is by subtraction |
| They have the plans | 0.04 | |
| They have checked the files | 1.06 | One round trip, and 1.02 CPU s for each of 16 servers on 16 cores |
| They have switched | 0.06 | The round trip that lets a rollback stop a switch |
| All | 2.01 | |

The other six steps were coded again, and took 0.28 s longer to push. Doing that after the commit would acknowledge a third level of patches, which no reader or cleanup knows.
It would not meet the goal either, since the nine steps' own median was 2.04 s. So it was not built.

## The processor

This is one profile by `perf` of `bench step --size 500MB --files 8 --steps 5 --servers 2`, on four cores of a busy Zen 5 with AVX-512 turned off.
It had the two-pass decoder that is described below. The floors are from the same run. All figures are CPU s/GB.

| The hub | Spent | Floor | Why they differ, from reading the code |
|---|---|---|---|
| Decoding patches | 0.97 | 0.87 | An intermediate's patch is denser than the floor's |
| BLAKE3 | 0.45 | 0.35 | A base is hashed once too, and so are the patches |
| SHA-256 | 0.41 | 0.34 | |
| Reading and decompressing the base | 0.56 | 0.31 | Neighbouring spans both rebuild the block between them. The rest is unexplained |
| CRC-32C | 0.29 | 0.07 | Up to five passes, which guard against flipped bits. The floor counts two |
| Coding | 0.24 | 0.46 | Only two steps in five need it |
| The rest of the spans | 0.10 | | |
| All else, on all nodes | 1.38 | | Calls, the catalog, placing packs and waking threads. It is by subtraction |
| All, less the idle hub | 4.40 | 2.40 | |

| A server | Spent | Floor | When |
|---|---|---|---|
| SHA-256 | 0.37 | 0.34 | In the step |
| Decoding | 0.28 | 0.29 | In the step |
| CRC-32C, to notice later edits | 0.05 | | In the step |
| Fetching, checking and serving pieces | 0.07 | | In the step |
| The scheduler and the rest | 0.07 | | |
| Getting cleared pages for spares | 0.64 | | Between steps, and mostly at first: the first step took 3.7 in all, and the others 1.2 to 1.3 |
| Copying into spares | 0.12 | 0.32 | Between steps |
| Rechecking and freeing the old files | 0.21 | | Between steps |
| All | 1.82 | 0.95 | |

So three quarters of a server's share of the wait are two passes at their floors. Its excess is nearly all the price of [never overwriting a published file](a-servers-step.md#not-kept-overwriting-a-retired-versions-files).

On the Zen 3 the hub spent 6.2 to 6.4 against a floor of 2.6, so this profile leaves about 1.8 there unexplained. We guess that its eight cores are four with two threads each,
while a floor is measured on one that is alone.

## Not kept: a decoder in two passes

One loop is 77% of decoding with AVX2. We counted each row's classes by multiplication, in place of fifteen shifted comparisons, and picked the codes in a second pass.
That has about a quarter fewer instructions, and we expected 0.05 s from it.

| | One pass | Two |
|---|---|---|
| Decoding 2% in place on the busy Zen 5, block by block in turn: s/GB | 0.354, 0.271 | 0.344, 0.254 |
| `BenchmarkCode/step/AVX2/decode` on the quiet Zen 3: CPU s/GB | 0.307, 0.324, 0.326 | 0.315, 0.353, 0.318 |
| The step there, in turn | 2.17, 2.17, 2.04 s | 2.07, 2.24, 1.92 s |

One run met the goal, but decoding was no faster, so we take that for noise. The commit "Go back to the one-pass AVX2 decoder" removed it.

## The slowest of 120 steps

`bench step --size 32MB --files 4 --steps 120 --pause 0 --fleets calm` ran once on the quiet machine, with the two-pass decoder. The median was 0.44 s and p95 0.48 s.
The slowest took **1.21** times the median, where the goal is 2. The earlier 2.4 had the whole hub on one core of a loaded machine.

## Files under 32 MiB

A profile with 16 files of 32 MB, under a far heavier load, had two more items on the stagers: 1.2 CPU s/GB for rebuilding bundles again for SHA-256, and 0.6 for bases from other stagers.
With files of 62 MB under that load, both together took under 0.05. Such files share bundles in the order in which they end, so a bundle's halves may have different keepers.
We guess that its check then goes to the other one. Nothing was changed.

## A gateway's memory is no leak

A gateway grew from 69 to 161 MB in 200 small steps. We compared heap profiles after 20 and 620 steps of 8 MB. Of the growth, 43% was the cache of pieces and 43% the trainer's blocks.
They may take a thirty-second and a sixteenth of the heap, which is about 600 MB together with the default `--memory`. With less memory and larger patches, the growth ends.

| The larger gateway's live heap | After steps | MB |
|---|---|---|
| `--memory 8GiB`, 2% changed | 20, 220, 420, 620 | 11, 63, 98, 133 |
| `--memory 1GiB`, 22% changed | 20, 80, 160, 240 | 30, 59, 83, 84 |

In the first run, goroutines and open files stayed level from step 220 on.
