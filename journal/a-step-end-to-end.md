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

The middle row had four steps and the others five. A median of four is the second best, and the first step is the cheapest, so that row is flattered by up to 0.35 s.
The last change has a cost: the hub now sends the 16 servers 0.028 of the size, where it sent 0.011. We guess that the wait for coding used to give peers time to find each other.

## Where the hub's time goes

We expected the hub's processor time to fall with the bytes, and at first it hardly moved: gateways still rebuilt both versions to code the servers' patch.
A profile of the last row, with 512 MB on a busy machine, had 68% of its samples on the stagers, 25% on the control nodes and 7% on the gateways. Of the stagers':

| Work | Share |
|---|---|
| Rebuilding the previous version, applying the trainer's patch, and coding against the stored base | 38% |
| Decoding that patch again, to check it | 17% |
| Rebuilding it once more, and SHA-256 | about 25% |

So the base is read, checksummed and decompressed four times for each step. Of those, the check's fresh read is wanted, since it catches flipped bits.

## What is left

- The pull alone is longer than the goal for the whole step. Sixteen servers share 16 cores, so its 3.5 s is their 3.2 CPU s/GB.
- Coding can share its read of the base with rebuilding, and SHA-256 can share the check's.
- A stored patch grows with the distance from its base. The hosts received 0.028 of the size for the first step, and 0.114 for the ninth.
