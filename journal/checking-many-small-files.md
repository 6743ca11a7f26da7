# Checking many small files

## Problem

A step of 512 MB in 1,000 files [took 60 s](the-hubs-step.md#what-is-left) on an overloaded hub, and processor profiles showed no cause. Stack dumps and counters did:
in one push, the SHA-256 checks of 1,000 files started 3,850 spares.

`granary push` sends a manifest for each bundle, so a user had up to 512 legs under way on each gateway, each with a connection, to five keepers. A keeper sent a beat only for each 32 MiB,
which small legs are slow to add up to. After a second of silence all its legs went to the next stager, which had to fetch or rebuild their bytes, and fell silent in turn.
A stager is passed over for up to a minute, so one such push could also spoil the next step.

## What was tried

`bench step --seed 1 --size 512MB --files 1000 --steps 2 --hosts 30 --fleets calm --servers 0 --no-rival --link 0` ran on tmpfs, on two cores of a machine with a load of 130 to 450.
The load varied, so the counts say more than the times. Spares are those of a whole run, and semicolons divide the runs.

| Code | Spares | Steps, in seconds |
|---|---|---|
| Before | 6,690; 4,940 | 43, 106; 13, 113 |
| A leg of up to 2 MiB beats for each of its own size | 537; over 4,400 | 6, 6; stopped |
| That, and one query finds the keepers for a step's manifest, short legs included | 2,310; 1,270; 8,910 | 25, 14; 11, 10; 115, 83 |
| Both, and 16 files at once for each manifest | 67; 0; 0 | 9, 6; 9, 9; 8, 7 |
| **Both, and 128 small files at once for each user** | 190; 1,360; not read | 9, 8; 21, 18; stopped |

We had guessed that the beats or the routing were the cause. Neither was enough, and the limit was not run without them. Few legs here are under 256 KiB, so the runs say nothing about routing those.

The limit for each manifest did best, but would leave a stock upload, which has one manifest, an eighth of its files at once. The limit for each user leaves a lone stock upload as it was.
Its second and third runs shared their cores with a build and tests. The third was stopped in its first step, after over a minute.

## What is left

A hub that is starved for whole seconds still starts spares. In the worst runs most of a step passed before its bundles were stored.
In one, the hub could not read a base in time, so the trainer sent bundles in full. No run was made on a quiet machine.
