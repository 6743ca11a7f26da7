# What the fixes of version 5 cost in time

The fourth release and the fixed code ran in turn, three times each, on a 32-core machine that ran nothing else, with all folders on tmpfs.
The fixes were timed together, so the causes below are inferred. Every run is given, in seconds.

## The main job

`bench ship --parts calm,rough --size 128MB --pushes 24 --rounds 1 --pullers 0 --seed 8`, at 36a85d7c:

| | Fourth release | Fixed |
|---|---|---|
| Calm, median push | 0.99, 0.90, 0.86 | 0.88, 0.95, 0.92 |
| Calm, slowest | 1.41, 1.30, 1.37 | 1.28, 1.33, 1.40 |
| Rough, median | 0.85, 0.86, 0.81 | 0.88, 0.93, 0.95 |
| Rough, slowest | 1.40, 1.91, 1.94 | 2.06, 1.63, 1.96 |

A rough push's median is about 9% longer, and the rest is within the spread. On that fleet some host is always down, so pushes meet
[the rules on down nodes](bugs/sent-bytes-dropped-for-dead-hosts.md).

With the later fixes, at 7dc4d906, every figure's runs overlap:

| | Fourth release | Fixed |
|---|---|---|
| Calm, median push | 0.91, 0.99, 1.11 | 0.97, 1.00, 0.92 |
| Calm, slowest | 1.42, 1.40, 1.62 | 1.52, 1.71, 1.38 |
| Rough, median | 0.92, 1.01, 0.91 | 0.83, 0.99, 0.97 |
| Rough, slowest | 1.96, 1.96, 2.17 | 1.73, 1.90, 1.52 |

So they do with the fixes up to 2c8f84cd:

| | Fourth release | Fixed |
|---|---|---|
| Calm, median push | 0.95, 0.80, 0.95 | 0.91, 0.82, 0.94 |
| Calm, slowest | 1.33, 1.36, 1.48 | 1.33, 1.36, 1.40 |
| Rough, median | 0.88, 0.81, 0.85 | 0.86, 0.93, 0.82 |
| Rough, slowest | 1.94, 1.28, 1.92 | 1.74, 2.08, 1.89 |

And up to aacbaabd, though the slowest calm push is on the whole a little longer:

| | Fourth release | Fixed |
|---|---|---|
| Calm, median push | 1.09, 0.88, 0.97 | 1.01, 0.90, 0.97 |
| Calm, slowest | 1.61, 1.33, 1.44 | 1.51, 1.48, 1.52 |
| Rough, median | 0.94, 0.89, 1.01 | 0.98, 0.89, 0.89 |
| Rough, slowest | 2.16, 1.87, 2.97 | 1.95, 1.82, 1.74 |

And with all of them, at 8273da28. In the first three of these six runs, the machine's cores waited about two minutes in all for their host:

| | Fourth release | Fixed |
|---|---|---|
| Calm, median push | 0.94, 0.90, 0.85 | 0.97, 0.77, 0.81 |
| Calm, slowest | 1.51, 1.55, 1.34 | 1.55, 1.22, 1.27 |
| Rough, median | 0.98, 0.96, 0.84 | 1.02, 0.80, 0.80 |
| Rough, slowest | 1.84, 1.82, 1.85 | 2.20, 1.89, 1.81 |

The runs at 7dc4d906 also timed single operations by release 2.9 of the stock client, on a cluster from `granary up`:

| | Fourth release | Fixed |
|---|---|---|
| 200 commits of under 1 kB from one process | 3.70, 3.74, 3.76 | 3.67, 4.47, 4.25 |
| `hf upload` of a new GiB | 4.45, 4.47, 4.47 | 4.27, 4.63, 4.78 |
| `hf download` of it | 1.62, 1.53, 1.73 | 1.43, 1.67, 1.70 |
| `granary pull --local-dir` of it | 3.08, 3.08, 3.08 | 3.08, 3.09, 3.09 |
| 500 reads of 64 KiB by branch with `HfFileSystem` | 1.67, 1.48, 1.67 | 1.45, 1.78, 1.61 |

An earlier series, at d91f7c10 with `--parts rough --pushes 32 --seed 7`, was worse. Its medians were 1.12, 0.97 and 0.96 before, and 1.35, 1.34 and 1.31 after.
Its slowest pushes took 1.93, 1.44 and 1.95 before, and 2.01, 2.13 and 2.35 after. In each run of the fixed code the machine's cores waited about 200 s in all for
their host, against 9 to 38 s in the others. That did not recur, and is not explained.

## Single operations

These ran in the series at d91f7c10, so its waits may have lengthened the second column. They used a cluster from `granary up` and release 2.9 of the stock client.

| | Fourth release | Fixed | Why |
|---|---|---|---|
| `hf upload` of 1,500 unchanged files of 8 kB | 0.64, 0.65, 0.70 | 1.73, 1.67, 1.58 | [They are sent again](bugs/commit-lacks-its-unchanged-files.md) |
| 200 commits of 1 kB from one process | 3.96, 4.18, 4.30 | 5.79, 5.80, 5.17 | [Each reads more receipts](bugs/repeat-undoes-a-colleagues-commit.md) |
| `hf upload` of 1 GiB with 5% changed | 1.30, 1.66, 1.53 | 1.64, 1.41, 1.82 | |
| `granary pull --local-dir` of 1 GiB | 0.61, 0.69, 0.79 | 0.96, 0.63, 0.83 | |
| The same, after 5% has changed | 0.72, 0.88, 0.65 | 1.05, 0.74, 0.90 | [The old files are hashed before they go](bugs/pull-destroyed-an-edit-with-the-same-time.md) |
