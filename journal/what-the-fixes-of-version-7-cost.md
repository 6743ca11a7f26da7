# What the fixes of version 7 cost a calm hub

We timed `f27acecb` and `b20ba40b` in turn, three times each, on an idle machine of 32 cores with files on tmpfs. The table has every run, in seconds.

    bench step --fleets calm --steps 3 --no-rival --size 32MB --servers 2     # and --size 1GB --servers 4
    bench stages --alone --no-read-back --repeats 1 --pushes trained,trained --pulls --size 32MB     # and 1GB

| What | Size | Before | After |
|---|---|---|---|
| A trained step, from the trainer to the last follower | 32 MB | 0.52, 0.46, 0.47 | 0.49, 0.54, 0.49 |
| | 1 GB | 1.84, 1.77, 1.51 | 1.61, 1.63, 1.46 |
| Its `granary push` | 32 MB | 0.29, 0.26, 0.25 | 0.24, 0.27, 0.26 |
| | 1 GB | 1.28, 1.27, 0.96 | 1.04, 1.08, 0.95 |
| Its pull | 32 MB | 0.24, 0.23, 0.22 | 0.22, 0.24, 0.21 |
| | 1 GB | 0.48, 0.50, 0.46 | **0.50, 0.54, 0.51** |
| `hf upload` of new weights | 32 MB | 0.93, 0.99, 0.91 | 0.98, 0.85, 0.97 |
| | 1 GB | 2.34, 2.57, 2.47 | 2.44, 2.50, 2.32 |
| `hf upload` of a trained version | 32 MB | 1.01, 0.94, 0.92 | 0.87, 1.01, 0.91 |
| | 1 GB | 2.57, 2.70, 2.58 | 2.67, 2.55, 2.58 |
| `hf download` of that version, cold | 32 MB | 1.35, 1.41, 1.53 | **1.62, 1.55, 1.27** |
| | 1 GB | 3.00, 3.03, 2.95 | 2.85, 2.83, 2.53 |
| The same, warm | 32 MB | 0.88, 0.83, 0.80 | **1.10, 0.86, 0.88** |
| | 1 GB | 1.30, 1.24, 1.10 | 1.19, 1.46, 1.24 |

In the bold rows the new median is above all three earlier runs, by 7% to 10% over the old median. Three runs cannot tell that from noise, and we did not look for a cause. No push is slower.

**Not measured:** a prepared switch of a large model, which now reads it once; a push from NFS, which reads each file twice; a bucket's batch, which is sent twice; and an upload beside a slow stager, side by side with `d8ac3a65`.

## With the fixes of followers, swaps and staging's turns

We timed `f27acecb` and `3492d3a3` in the same way. During the third run of the new code, the machine's cores waited 1,034 s for their host, where the other runs waited 2 to 12 s. Its figures are kept all the same.

| What | Size | Before | After |
|---|---|---|---|
| A trained step, from the trainer to the last follower | 32 MB | 0.51, 0.45, 0.44 | 0.40, 0.44, 0.40 |
| | 1 GB | 1.70, 1.40, 1.34 | 1.27, 1.41, 1.32 |
| Its `granary push` | 32 MB | 0.30, 0.23, 0.24 | 0.20, 0.21, 0.20 |
| | 1 GB | 1.23, 0.93, 0.85 | 0.80, 0.90, 0.79 |
| Its pull | 32 MB | 0.22, 0.22, 0.20 | 0.20, 0.23, 0.22 |
| | 1 GB | 0.51, 0.47, 0.46 | 0.47, 0.46, 0.49 |
| `hf upload` of new weights | 32 MB | 0.88, 0.74, 0.74 | 0.79, 0.76, 0.95 |
| | 1 GB | 2.18, 2.23, 2.12 | **2.35, 2.40, 2.57** |
| `hf upload` of a trained version | 32 MB | 0.92, 0.87, 0.77 | 0.84, 0.87, 1.07 |
| | 1 GB | 2.54, 2.36, 2.27 | 2.27, 2.31, 3.95 |
| `hf download` of that version, cold | 32 MB | 1.45, 1.15, 1.19 | **1.51, 1.30, 1.46** |
| | 1 GB | 2.82, 2.85, 2.68 | 2.72, 2.75, 6.13 |
| The same, warm | 32 MB | 0.70, 0.72, 0.67 | **0.74, 0.74, 0.94** |
| | 1 GB | 1.11, 1.13, 0.97 | **1.04, 1.15, 3.10** |
| `granary pull` of that version, cold | 32 MB | 0.66, 0.61, 0.72 | **0.80, 0.65, 0.91** |
| | 1 GB | 3.33, 3.10, 3.13 | 3.24, 3.24, 8.42 |

The medians of the bold rows rose by 10% for the first upload of 1 GB, by about 22% for the two small cold downloads, and by 3% to 5% for the warm ones. The small cold `hf download` was slower in the first measurement too. We did not look for a cause.

## With the fixes of top-ups, batches, checks and releases

We timed `f27acecb` and `a33b7d3d` in the same way. No run was disturbed.

| What | Size | Before | After |
|---|---|---|---|
| A trained step, from the trainer to the last follower | 32 MB | 0.45, 0.41, 0.41 | **0.46, 0.45, 0.46** |
| | 1 GB | 1.59, 1.43, 1.33 | 1.42, 1.40, 1.43 |
| Its `granary push` | 32 MB | 0.22, 0.20, 0.21 | **0.24, 0.22, 0.23** |
| | 1 GB | 1.13, 0.90, 0.83 | 0.90, 0.88, 0.92 |
| Its pull | 32 MB | 0.24, 0.21, 0.22 | 0.24, 0.23, 0.23 |
| | 1 GB | 0.46, 0.48, 0.47 | 0.47, 0.49, 0.49 |
| `hf upload` of new weights | 32 MB | 0.78, 0.83, 0.78 | 0.91, 0.78, 0.80 |
| | 1 GB | 2.11, 2.32, 2.21 | 2.11, 2.39, 2.18 |
| `hf upload` of a trained version | 32 MB | 0.81, 0.99, 0.85 | 0.88, 0.84, 0.82 |
| | 1 GB | 2.16, 2.48, 2.48 | 2.29, 2.31, 2.31 |
| `hf download` of that version, cold | 32 MB | 1.17, 1.42, 1.21 | **1.34, 1.41, 1.54** |
| | 1 GB | 2.59, 2.92, 2.77 | 2.62, 2.83, 2.73 |
| The same, warm | 32 MB | 0.71, 0.98, 0.76 | 0.78, 0.73, 0.78 |
| | 1 GB | 1.04, 1.02, 1.02 | 1.14, 1.01, 0.93 |
| `granary pull` of that version, cold | 32 MB | 0.67, 0.69, 0.72 | **0.85, 0.75, 0.71** |
| | 1 GB | 3.03, 3.28, 3.09 | 3.09, 3.24, 3.21 |

The first upload of 1 GB is no longer slower, and the small step is, by 50 ms. It was the other way round in the second measurement, so both may be noise.
The small cold `hf download` has been slower all three times, so that is probably real. We did not look for its cause.

These were not timed side by side: a release beside a `.bin`, which reads both formats (3 to 5 s for 420 MB), and `hf buckets rm` of a recent file, which waits a second.
