# An early first bundle

## Problem

The hub has more work than the trainer, and can do none until a whole bundle has come. Files that began together shared the cores, so the first bundle of
a step left after 0.13 s, and that of an all-new push after 0.3 to 0.5 s. We guessed that a push would end as much sooner as that bundle left.

## What was changed

Each was timed by itself against a hub that discards everything, on four cores of a loaded EPYC with AVX-512. These are medians of three or five runs in turn.
Three copies of one binary differed by up to 15% in the first bundle and 8% in the whole, so the second and last rows are weak evidence.

| Change | Before | After |
|---|---|---|
| The parser is told only of the named command. That had been written, but its table was never filled. A start, in the mean of 80 | 43 ms | 29 ms |
| BLAKE3 moves from the file's goroutine to each block's. A step of one file of 1 GB | 1.26 s | 1.09 s |
| A push begins with few files, and doubles them. The first bundle: all new; a step | 0.56 s; 0.24 s | 0.23 s; 0.15 s |
| Bases' headers are read on all cores, and paths are compared only where a tensor matches. A step of 2,000 files: the first bundle | 0.27 s | 0.23 s |

## Result

`bench step --fleets calm --servers 0 --no-rival --link 0 --pause 500ms --steps 3` ran three times in turn with `251a4279`, on a quiet EPYC without AVX-512.
The trainer and the hub had eight cores each. These are medians and ranges for 1 GB in 16 files.

| | Before | After |
|---|---|---|
| A step: the first bundle | 0.13 s (0.11-0.15) | 0.10 s (0.08-0.12) |
| A step: the push | 0.84 s (0.83-1.08) | 0.83 s (0.80-0.95) |
| A step: the trainer's processor time over its floor | 1.72 (1.65-1.89) | 1.68 (1.67-1.85) |
| All new: the first bundle | 0.36 s (0.31-0.50) | 0.14 s (0.13-0.14) |
| All new: the push | 3.59 s (2.85-5.77) | 3.07 s (2.48-3.24) |

**The first bundle leaves sooner, but the pushes' ranges overlap,** although the new code was the faster in each pair. The goal of 1.5 times the floor is still missed.

These shapes ran once, with the new code. Each is the median of three steps.

| Push | Last bundle left | Took | |
|---|---|---|---|
| All new, one push | 1.44 s | 2.97 s | 1.67 times `hf upload` to the yardstick; the goal of 1.0 is **missed**. The hub checks the files for 0.7 s after it has stored them |
| 5% replaced | 0.40 s | 0.73 s | 0.66 times; the goal of 0.5 is **missed**. It took 0.70 s in an earlier run, whose yardstick was slower |
| A step of one file | 1.12 s | 1.32 s | Only here is the trainer the bottleneck |
| A step of 2,000 files | 0.55 s | 1.77 s | The hub spends 13 CPU s/GB, and the commit takes 0.33 s |
| A step in fp8 | 0.42 s | 0.75 s | |

The last three took 2.8, 4.4 and 2.6 s [before](a-push-near-its-floor.md#other-shapes). Nearly all of that gain is the hub's.

One share, of 250 MB from one rank to three stagers with one core on each side, took 1.74, 1.82 and 2.42 s. Eight times all of those took 3.27, 1.87 and 2.47 s.
The medians' ratio is 1.36, so the goal of 1.3 is **missed**, by the first step alone. In that, rank 0 waited 1.4 s for the commit, and we did not find out for what.

## Two ratios that seemed to have risen

The 1.67 and 0.66 above had been 1.48 and about 0.53 at `8e38bb9c`, each in one run. So `bench step --fleets calm --servers 0 --no-rival --link 0 --ceiling --change tensors --steps 3`
ran three times in turn with that commit, on a quiet EPYC without AVX-512.

| | `8e38bb9c` | Now |
|---|---|---|
| All new: seconds | 6.44, 2.83, 3.10 | 2.54, 2.41, 2.86 |
| Over the yardstick; the goal is 1.0 | 2.58, 1.61, 1.87 | 1.24, 1.45, 1.63 |
| 5% replaced: seconds | 0.85, 0.78, 0.89 | 0.83, 0.91, 0.78 |
| Over the yardstick; the goal is 0.5 | 0.76, 0.75, 0.79 | 0.78, 0.77, 0.67 |
| The trainer's CPU s/GB for that | 2.02, 1.78, 2.00 | 2.35, 2.47, 2.29 |

**Neither push has become slower, and both goals are missed.** The old code does not reach its old ratios here, so single runs on different days had misled us.
The trainer does spend about a fifth more on a 5% push. We guess that it is `e1d64275`, which encodes a bundle again if its patches gain little.

## What is left

A profile of a step on the machine with AVX-512 gave reading both versions 26%, SHA-256 19%, coding 15%, cutting 10% and BLAKE3 8%.
Waking and parking threads took 10%, and page faults 5%. The floor counts neither, and takes SHA-256 in sixteen lanes, which needs so many files at once that the first bundle is late.
Of an all-new push, LZ4 takes 43% and saves 14% of the bytes.

| Option that lost | Why |
|---|---|
| A goroutine that reads ahead of the cutting | One file went from 1.36 to 1.15 s, but sixteen from 0.81 to 0.84 s, with 7% more processor time. Large checkpoints have many files |
| Ten blocks in memory for a file, not five | One file took 1.21 s, but sixteen took 0.94 s |
| No garbage collection at the start | It saves 3 ms |
| Fewer round trips | Not built. Reading begins after 0.01 s, and the commit takes 0.02 s. Far from the hub the two at the start would count for more |
| Smaller first bundles | Not built. Each is a row in the catalog, for every rank and step, to save at most 0.06 s |
| New weights without LZ4 | Not built. Bases would take 16% more room, and 16% longer on any link that binds |
