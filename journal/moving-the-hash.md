# Moving the hash to the bytes

## The problem

A push that changes 5% of a checkpoint sent the other 95% from the stagers to the gateways, only to be hashed. At 140 GB that took 101 to 630 s, after 76 s in the client.
With small caches, 22 to 29 bytes crossed the network for each that changed. [sha256.md](sha256.md) has the five mechanisms that had grown up to bring bytes to a gateway's hash.

SHA-256's state is about 100 bytes. So it now travels, from keeper to keeper (`e9be169c`).

Unless it says otherwise, each figure is a single push on an idle machine with 32 cores, with 100 hosts. "Capped" means 4 GB with stagers at 150 MiB/s.
Each option had a switch in `d64475b7`. [measuring-at-size.md](measuring-at-size.md) says how 140 GB fits on one machine, and what that distorts.

## Each change by itself

| Change | Measured on | Without | With | Choice |
|---|---|---|---|---|
| The relay, with all below | 4 GB, calm, uncapped: CPU s of gateways + stagers | 7.1 + 2 | 1.2 + 7.5 | kept |
| | A first push of 4 GB, over the yardstick | 2.09 | 1.44 | |
| Hashing early, on a guess | 140 GB, rough, over the yardstick | 1.58, 1.52 | 1.18, 1.30, 1.26 | kept |
| | The same: seconds after the manifest | 18.7 | 1.6 to 3.1 | |
| | 4 GB, uncapped | 1.15 to 1.24 | 1.18 to 1.25 | |
| Lending: a gateway hashes a new bundle while it is still being staged | Capped, calm | 2.38, 1.55, 1.87, 1.61 | 1.32, 1.23, 1.53, 1.41 | kept |
| Decoding on a second core | 4 GB: seconds after the manifest | 0.26 to 0.31 | 0.17 to 0.20 | kept for legs that a client awaits |
| | One core's work on a loaded machine: elapsed; CPU s/GB | 1.08; 1.09 | 0.76; 1.42 | |
| The second core only for those legs | 140 GB: the stagers' CPU s | 265, 261 | 247, 264 | kept, though this shows little |
| Keeping what a check had to fetch | Capped, rough: the push after a cold one | 7.9 s, 7.6 s | 2.6 s, 2.5 s | kept |
| Sending a bundle to a keeper that had no staged copy | Capped, rough | 2.81, 2.43, 2.66, 2.48 s | 2.64, 2.50, 2.64, 2.45 s | removed |
| Reading displaced copies back in the background | Capped, half a backlog, 8 pushes: median; hosts' bytes over the changed files' | 4.5 s; 0.081 | 4.4 s; 0.074 | removed |
| Filling the gateways' cache on a push | A first push of 4 GB: over the yardstick; the gateways' CPU s | 1.44; 12 | 1.57; 26 | removed |
| | Four clients that pull it straight afterwards | 2.0 to 2.15 s | 0.96 to 1.03 s | |

Homes, the gateways' saved states and their read-ahead buffers went with the relay, since no bytes come to a gateway's hash. They were not measured apart.

**Filling the cache was the close call.** It halves the first pull, because that then reads from the stagers. But most checkpoints are never released, each fill evicts what is being served,
and a release pays for the stagers' read once, however many servers it has. `granary warm` pays it ahead.

**Reading back** has one case in its favour. After a backlog that fills all of staging, each run's next push is cold: 8.5 s against 2.6 s. That needs hours with no host taking anything.
In the meantime it read versions that had been replaced, and needed half of the eviction policy to keep it from fighting a backlog.

Of the four ways into the kept copies, a staged copy that stays and a check's own fetch are left. So is a gift to the keeper, in two places where nothing is staged: after compaction, and when a client sends a bundle that the hub has.

## The design

**Marks in place of judging a guess.** A worker saves each state under a hash of the chunk hashes so far. A guess, a manifest, and a manifest repeated after a gateway's death all ask for the
furthest state of their own bytes. A wrong guess has other marks, so no code decides whether it was right. Marks include the repository, so one user's states tell another nothing.

**The guess** now covers many files. A full bundle is from the middle of one file, and every file in a shorter one has ended, so the rest of its old version can be hashed. In simulations it placed 98 to 100% of
the bytes, and 76% where edits were longer than a bundle. It can do nothing for a file that is all new, which is why a first push of 140 GB still waits 19 to 20 s after its manifest.

**Trusting one node.** A stager's result counts if it equals the client's claim, since two machines then agree. With a mismatch or no claim, two nodes run each leg. Always running two would double the hub's largest cost.

**Several files in one core's lanes** were not built. By the prototype's figures they would save 0.35 of a check's 1.06 s/GB, but make each file several times slower, and legs would have to wait for each other to fill the lanes.

## Where the rest goes at 140 GB

The client's log gives this, with the client on 16 cores of its own and the cluster on the others:

| Seconds | Yardstick | Hub | Yardstick | Hub |
|---|---|---|---|---|
| The last file has been read | 35.7 | 39.7 | 38.4 | 40.9 |
| The manifest is answered | 36.1 | 41.9 | 38.7 | 43.7 |
| `hf` exits | 36.8 | 42.7 | 39.4 | 44.5 |

- **1.8 to 2.5 s follow the manifest.** The last eight files end together, and a file's tail can be hashed only once it has ended. That left 9 to 16 GB, which the stagers' disks read in 1.2 to 2 s.
- **2.5 to 4 s come before it.** Dedup queries add up to about 1 s over eight readers, so they are little of that. With all cores shared the ratio is 1.25 to 1.28, against 1.12 to 1.20 apart.
  So the likely cause is that the hub's 300 CPU s still share caches and memory with the client. That was not proven.

A third push of that run took 2.09 times the yardstick, while the machine's own host withheld its processors.

## Wrong guesses

- **That the relay alone would do.** Without the guess, 140 GB waits 19 s for the stagers' disks. With capped stagers, the guess waited for staging, and lending was needed too.
- **That the second core was free.** It adds three tenths to the CPU. Waking the decoder for every block cost a tenth more again: 1.56 s/GB, against 1.42 for every fourth.
- **That a slow leg means a slow worker.** Workers were passed over for time that the leader or the hosts had taken, and their stand-ins then read from the hosts.
- **That the cache on a push served only speed.** It was also the last source of a bundle that a client had sent again, if that bundle's hosts were then cut off. An existing test caught it.

## What a review found

- Exact progress told a client which of its files other users had stored. It now gets only a percentage.
- Bundles could be made so that the guesser searched for hours. It now has a budget of steps for each byte that arrives.
- Legs were bounded by their decoded size, but a client can make frames far longer than their chunks.
- A wrong state stayed saved, so every later version with the same start was hashed three times.
- The first gateway to be upgraded had nobody to agree with.
- A wrong guess and the manifest's check each fetched the same bytes from the hosts.
