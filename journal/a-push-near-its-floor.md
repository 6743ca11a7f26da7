# A push near its floor

## Problem

The push of a step of 1 GB took 2.5 s, and 4.1 CPU s/GB in the client. Nothing said whose time that was, so `granary push --json` now gives a timeline, and `bench step` prints it.
Unless it says otherwise, a figure here is from one run on a quiet AMD EPYC with AVX2 and no AVX-512, with 1 GB in 16 files and eight cores for the trainer.

## The benchmark flattered us

- The floors were timed on bytes outside the cache, with one stream of SHA-256, and on a 5% change. They fell from 2.9, 5.9 and 1.8 to 2.6, 5.7 and 1.7.
  They are still made of our own passes: the coder then took 1.4 where the prototype takes 0.3, so a floor falls whenever a pass improves.
- Processor time ended with the step, so work that was put off was free. It now runs to the next step's start, after a stated pause that the rival has too.

## What was changed

| Change | Before | After |
|---|---|---|
| Cutting and BLAKE3 follow each read of 256 KiB in one goroutine, and four files with a base are read at once, not eight. With 5% replaced: first bundle; CPU s/GB; push | 0.21 s; 2.6; 1.15 s | 0.12 s; 2.3; 0.95 s |
| The parser is told only of the named command, and web pages are parsed at first use | A process starts in 55 ms | 50 ms, which was noise: the first half [did not work](an-early-first-bundle.md) |
| A bundle whose patches are over 0.55 of its size is sent plain. With 5% replaced: push; the hub's CPU s/GB | 0.90 s; 4.2 | 0.70 s; 3.1, for about a fifth more bytes by our estimate |
| The chunker searches two stripes, with tables that are shifted beforehand: s/GB | 0.35 | 0.31. On an Intel Xeon it went from 0.32 to 0.34 |
| A sample ends at its first zero byte. 2,000 files of 100 kB | 4.5 MB sent, 1.4 MB of it samples | not measured again |

With the repository's creation run beside the first three questions, reading began after one round trip, at 0.01 s. That was undone, since the questions could then reach a moved repository by its former name. The commit follows the last check by 0.02 s.
Small files are read up to 80 at once, and are checked as each shared bundle is stored. None of these three was timed by itself.

## Where it stands

With the faster coder, the floor is 1.6 and a step takes 2.7 to 3.1 CPU s/GB. Its first bundle leaves at 0.14 s and its last at 0.47 s. **The aims were 1.9 and 0.3 s, so both are missed.**
The machine's host was busy during that run. A profile gave cutting 0.55, coding 0.6, reading 0.43, BLAKE3 0.4 and SHA-256 0.37. Each is above its cost on one core in the cache,
cutting and reading by most. We guess that the eight cores are four with two threads each.

| To a hub that discards everything, the median of three | First bundle | Last | CPU s/GB |
|---|---|---|---|
| Two files at once | 0.12 s | 0.73 s | 3.0 |
| **Four** | 0.13 s | 0.43 s | 2.9 |
| Eight | 0.20 s | 0.44 s | 2.9 |
| Sixteen | 0.37 s | 0.49 s | 3.0 |
| Eight, each coding its own blocks | 0.21 s | 0.43 s | 2.9 |

Other lengths of read, 3 or 10 blocks for a file, and huge pages changed nothing. Less garbage collection gave 2.3, but so did an unrelated setting just after it, so that may have been a quiet spell.

## Options that lost

| Option | Why |
|---|---|
| Mapping the files | On an Intel Xeon, mapping, touching and unmapping cost 0.38 to 0.41 s/GB on tmpfs, against 0.34 to 0.37 for reads of 256 KiB. On its disk's cache it was 0.15 against 0.17. A file that shrinks would also fault in other packages' goroutines |
| Testing boundaries only near changes | Not built. With 2% of the weights changed, 48% of the windows have a change, and each needs 64 more bytes to start the hash |
| The gear hash in vectors | All 64 bits of each entry reach the tested bits, so the lookups alone need about as many cycles as the scalar loop. It was later built only for AMD's AVX-512, which looks up 64 bytes at once |
| Patches first, and SHA-256 in sixteen lanes as a second pass | Not built. It reads the files twice, and one core needs 0.4 s for the sixteen |
| Streaming a bundle's blocks | Not built. The request names the bundle by its hash, and the hub has its first four bundles within a tenth of the push |

## Other shapes

These are from before the coder and the hub were made faster, with no cap on the link. [A later entry](an-early-first-bundle.md) has them again.

| Push | Last bundle left | Committed | Over `hf upload` to the yardstick |
|---|---|---|---|
| All new | 0.97 s | 2.43 s | 1.48; the goal is 1.0 |
| 5% replaced | 0.39 s | 0.83 s | 0.88, and about 0.53 now; the goal is 0.5 |
| A step of one file | 1.32 s | 2.77 s | 0.37, for the first step |
| A step of 2,000 files | 0.74 s | 4.43 s | 1.02, for the first step |
| A step in fp8 | 0.67 s | 2.58 s | |

So the hub takes most of each. With 2,000 files the commit alone takes 0.4 s, and a profile of the leader, the gateway and the stagers showed no one cause.
