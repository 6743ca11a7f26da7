# Storing a stock push as patches

This design was replaced by [coding before staging](coding-before-staging.md).

## The problem

`hf upload` of a trained checkpoint shares no chunk with the version before, so the hosts stored 0.87 of every version. Recoding after placement would free that
room a grace later, but the hosts' links would still carry it all. So the bundles must be coded while they are in staging.

## When to plan

| Option | Outcome |
|---|---|
| After the manifest, as first designed | Not built. A manifest has no paths. The ranks' `.distcp` or `.bin` files all have one size, so each would need a sample against every other |
| **After the commit** | Paths, branch and parent are known, and the files of all ranks come together, so packs are few. An upload that is never committed costs no coding |

The price is that the swap always follows the commit. A backup that begins in between has the plain bundle placed too. See `patched-bundles.md` for rolled-back control disks.

## Who holds a bundle back

The leader does, in memory. A gateway announces each bundle while its body is arriving, if the branch has weights. A mark in the catalog would outlive an election,
but the plans would not, so it would only make bundles wait for nothing.

Three things were wrong at first. Somebody who wrote none of the code found them by reading it.

- The deadline went by the repository's last activity. If a gateway died after a commit, its bundles waited ten minutes in a busy repository. A committed bundle now waits 10 s, unless a gateway is planning that commit.
- Holds left room for two bundles on each stager, so the storms' stagers of 128 MiB held nothing. They now leave room for one.
- The leader checked who may read the bases when it handed out a job, but the stager looked them up again later. It now refuses any that the leader did not check.

## Jobs and new bases

A push of up to 256 MiB is one job and one pack. A larger one is divided among the keepers of its bases, 1 GiB at a time. A version waits for the job of the one before,
which it would otherwise make a base.

Each bundle stays plain once its patch costs more than the mean version since its base. Patches that start large and hardly grow never reach that mean, so a base is also
given up once its patches have taken four times its size. That figure is reasoned, and not measured.

## Results

All on a machine with a load of 100 to 270 on 32 cores, so there are no timings. Shares are of three times the raw size, with the first version included.

    go run ./bench step --client hf --servers 0 --no-rival --size 128MB --hosts 40 --fleets rough --change CHANGE --up=--staging-size=1GiB

| Ten versions | Stored | Sent to the hosts | Goal |
|---|---|---|---|
| `trained` | 0.127 | 0.135 | 0.14 |
| `tuned` | 0.175 | 0.190 | 0.2 |
| `dense` | 0.324 | 0.385 | 0.36 |
| `trained`, with the benchmark's own staging of 6 times the size | 0.867 | 1.05 | |

Plain placement alone sent 1.2 times what it stored, presumably as spares for late shards. In the last row no bundle fits a quarter of a stager,
and the benchmark's repair budget of about 1 kB/s let only one version be recoded afterwards.

Real series of SmolLM2-135M sent the hosts 0.008 and 0.010 of a version for two steps that change 1.2%, and 0.022 and 0.038 for two that change 5%.
The stagers took 2.8 to 3.6 s of CPU for each 269 MB, against 2.8 to 3.0 s for the plain first version.

## What fell short

- Two runs side by side on overloaded cores did not finish. In them about 4 of 35 small steps, and 2 of 5 `tuned` ones, were placed plain. Their causes were not recorded, and `tuned` by itself had none. The 64 steps were never measured.
- A bundle is judged as a whole. Small fp32 master weights that shared one with an optimizer's moments stayed plain.

## Edited rows

Chunks with a few edited rows now become patches too, which nobody had planned. Fifty versions of 32 MiB took 1.31 times one version on the hosts, against 3.7 to 3.8 without patches.
It has a cost: such a push with nothing cached read 1.40 times the checkpoint from the hosts, against at most 1.3. Both are single runs on a loaded machine.
