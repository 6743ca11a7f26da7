# A step, end to end

## Problem

A trained step of 1 GB took almost five times as long to reach 16 servers as it did with the rival. The goal is half the rival's time.

## What each stage gained

`bench step` ran on a quiet machine with 32 cores, on the calm fleet, three times in turn with the fifth release. These are the medians, with the range of the whole step.

| Code | Push | Pull | Step | Rival | CPU s/GB: trainer; hub; server |
|---|---|---|---|---|---|
| The fifth release, with `hf upload` | 8.3 s | 11.2 s | 19.5 s (18.0-21.0) | 4.1 s | 7.6; 41; 9.8 |
| Pushed, stored and pulled as patches (`347727d2`) | 2.3 s | 4.8 s | 6.7 s (6.7-7.1) | 4.0 s | 3.9; 34; 3.5 |
| Servers get the trainer's own blocks (`d7db3f15`) | 2.5 s | 3.5 s | 5.9 s (5.7-6.3) | 4.1 s | 4.1; 20; 3.2 |
| A quicker coder, a second level, and spares on the servers (`97238ef4`) | 1.27 s | 1.41 s | 2.63 s (2.55-2.84) | 4.1 s | 2.8; 9; 2.1, roughly |
| SHA-256 from waypoints, previews, and coding without copies (`79af8368`) | 0.88 s | 1.19 s | 2.09 s (2.02-2.14) | 4.0 s | 2.7; 6.6; 1.9 |

The last two rows have a pause of 2 s between steps, in which servers prepare their spares. That work is in their CPU, but not in the time.
The second row had four steps and the others five. A median of four is the second best, and the first step is the cheapest, so that row is flattered by up to 0.35 s.
The third row's change had a cost, which has gone since: the hub sent the 16 servers 0.028 of the size, where it had sent 0.011. We guess that the wait for coding used to give peers time to find each other.

## Where the hub's time went

We expected the hub's processor time to fall with the bytes, and at first it hardly moved: gateways still rebuilt both versions to code the servers' patch.
A profile of the third row, with 512 MB on a busy machine, had 68% of its samples on the stagers, 25% on the control nodes and 7% on the gateways. Of the stagers':

| Work | Share |
|---|---|
| Rebuilding the previous version, applying the trainer's patch, and coding against the stored base | 38% |
| Decoding that patch again, to check it | 17% |
| Rebuilding it once more, and SHA-256 | about 25% |

So the base was read, checksummed and decompressed four times for each step. Of those, the check's fresh read is wanted, since it catches flipped bits.

## What is left

- The goal is 2.0 s, so 0.1 s. [The hub](the-hubs-step.md) takes 2.6 times its floor, and [a server](a-servers-step.md) twice its own.
- Both halves are bound by the processor, and do not overlap, since no server may have uncommitted bytes.
- Two steps in five are coded again on the hub, and take about 0.35 s longer to push.

[What a step has left](what-a-step-has-left.md) accounts for these, part by part.
