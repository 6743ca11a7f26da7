# The baseline

Commit `4fd7c0ee2642eb3461eb8dae7416c10fe5fa2799` is the first on which the main job and `make bench` were run
from start to finish. Later versions are measured against it:

    git worktree add ../baseline 4fd7c0e && make -C ../baseline build
    go run ./bench --binary ../baseline/bin/granary

## Figures

One run of `make bench` with its defaults: seed 812656537, 512 MB in 16 files, 100 hosts at 50 ms and
12.5 MB/s, huggingface_hub 2.9.0 with hf_xet 1.8.2, all files on tmpfs. The machine, a 32-core AMD EPYC, was
shared and busy, with a load average of 55 to 67. So read these as a first look, and measure the baseline again
beside whatever it is compared with.

| Seconds, median (range) of 3 | Granary | Yardstick | Ratio | Goal |
|---|---|---|---|---|
| First push | 2.81 (2.66-3.09) | 1.65 (1.59-1.94) | 1.70 | 1.25 |
| 5% changed | 1.28 (1.19-1.46) | 1.15 (1.13-1.30) | 1.11 | 1.35 |
| The same, empty client cache | 1.22 (1.11-1.27) | 1.06 (0.99-1.14) | 1.15 | 1.35 |
| The same, every cache cold | 1.66 (1.62-1.90) | 1.16 (1.12-1.16) | 1.44 | |
| Warm pull | 1.24 (1.14-1.42) | 1.12 (1.10-1.30) | 1.11 | 1.10 |
| Cold pull, healthy hosts | 2.96 (2.91-3.31) | | | |
| Cold pull, slow hosts | 3.07 (2.87-3.25) | | 1.04 of healthy | 1.2 |

| | Measured | Goal |
|---|---|---|
| 16 pushes on healthy hosts, p50 and worst | 1.47 s, 3.52 s | |
| 16 pushes with slow hosts, p50 and worst | 1.23 s, 4.86 s | |
| Worst slow over worst healthy | 1.38 | 1.10 for the p99 of 400 |
| Longest drain, healthy and slow | 0.53 s, 1.25 s | |
| Bytes sent from an empty client cache, over the changed bytes | 1.07 | 1.10 |
| Hub CPU for each GB of a first push | 26 s | 6 s |
| 100 cold pullers: last one, rate, host bytes over stored size | 4.4 s, 10.0 GB/s, 1.001 | host bytes 1.2 |
| Peak memory of a gateway, stager, control node | 1.54, 1.03, 0.06 GB | |

At this size about a second of every command is the client starting, which flatters the ratios. The CPU figure
includes what idle nodes spend while the push lasts, and the first touch of every buffer.
