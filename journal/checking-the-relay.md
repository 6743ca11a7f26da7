# Checking the relayed hash

A model that wrote none of the code, and changed no code or test, checked the work since the third release (`47086b57`): SHA-256 on the stagers and
on a guess, direct I/O for staged copies, coding by stripes, and the new TLS records. It found no lost data, no wrong or old bytes and no leak.
All runs were on one shared and often overloaded 32-core machine, so no time is a benchmark.

## Method

The driver and its checker share no code with the product or the fault harness, and are not in the repository.

- **Cluster.** `up --tls --hosts 40 --stagers 5 --gateways 3 --staging-size 1GiB --cache-size 256MiB --gc-grace 60s`. Stagers' folders were on disk, and the others in RAM.
- **Pushes.** Four users ran `hf upload` (2.9, 1.32 and 0.36; one in twenty without Xet), each on a private checkpoint with files of about 150 MB, 75 MB and 1 MB.
  They replaced, inserted, removed, swapped and borrowed tensors, grew headers, went back to old versions, or sent all-new or only small files.
  Some pushes, by the Python API, announced a wrong SHA-256. One user tagged, squashed and deleted repositories from which the others borrowed.
- **Reads.** `hf download` and `granary pull` into empty and used folders, listings, and HTTP ranges, by branch and by commit id. Every gateway was asked right after each acknowledgement.
- **Faults,** overlapping across roles. Up to 2 stagers, 2 control nodes, 1 gateway and 6 hosts at once were killed, paused, cut off or restarted on an empty folder, and all but gateways on an old one.
  Stagers and hosts also stalled and corrupted reads, and stagers flipped bits in memory. Kept copies were flipped, cut short, zeroed or overwritten with another, beside `gc`.
  After stagers or hosts lost pieces, the next fault of that role waited for repair. From run 3 on, faults of stagers and gateways were timed to fall within a push.
- **The end.** After `fsck --deep` and repair, 20 hosts, 2 stagers, the leader and another control node were killed and emptied, and caches and kept copies dropped.
  Every commit that had not been given up was listed, and each distinct file read whole. From run 3 on, two last commits were still only staged at that moment.
- **The upgrade** (run 2) began with every node on `47086b57`. Only the supervisor was patched, for `--tls`. The gateways went first, and met only old stagers for 77 s.
  The rest followed under the same load and faults, hosts five at a time. The version rose to 4 with the last control node.
- **The checker can fail.** It reported each of 11 altered records: a wrong file, range or listed hash, a mixed or partial folder, an old revision, a 404, a lost commit or file, a leak and a failed `fsck`.

## Promises

| Promise | Check | Result |
|---|---|---|
| 1. A commit survives 2 control nodes, 2 stagers and 20 hosts | The end of each run. `fsck --deep` before it, both before and after repair | Held |
| 2. Downloads are exact, and of one commit | Each folder's hashes equal those of one push. Ranges equal bytes made again from the push's seeds. A saved file gets no final error | Held |
| The hub computes each SHA-256 itself | Every listed hash is that of the bytes sent. Every push that announced a wrong one was refused | Held |
| 3. No gateway serves an older revision | No read is older than an earlier acknowledgement or an earlier read. Histories have every acknowledged commit, in order | Held |
| 4. Uploads are never half visible | Every listing is all of one push | Held |
| 5. Cleanup spares what is referenced | The checks of 1 and 2, while bundles were deleted and compacted. A tag kept its commit through a squash | Held |
| Private bytes | Another user, and a caller with no token, ask by name, commit id, SHA-256 and Xet hash, and the user commits the hash. A member's same reads succeed | Held |
| Private names, and missing tokens | From run 3 on: a push to a former name before and after publishing, a push of the wrong type, and a download with an old copy but no token | Held |

## Runs

| | 1 | 2, the upgrade | 3 | 4 |
|---|---|---|---|---|
| Commit | `bc84f373` | `47086b57` to `bc84f373` | `bc84f373` | `1b400985` |
| Seconds of faults | 240 | 420 | 450 | 365 |
| Faults: stagers, gateways, control nodes, hosts | 40, 11, 14, 13 | 70, 13, 19, 29 | 66, 20, 25, 32 | 57, 14, 20, 24 |
| Kept copies damaged | 204 | 337 | 383 | 360 |
| Cleanup passes; bundles deleted, compacted | 18; 27, 23 | 35; 51, 26 | 42; 54, 27 | 26; 33, 34 |
| Pushes saved; refused for a wrong hash; failed otherwise | 160; 11; 1 | 221; 14; 2 | 219; 19; 3 | 194; 12; 3 |
| Downloads by `hf`, by `pull` | 151, 194 | 277, 352 | 246, 339 | 229, 283 |
| Listings, ranges | 1,688, 398 | 2,851, 2,039 | 2,943, 2,185 | 2,364, 1,655 |
| Outsiders' requests | 1,577 | 2,337 | 2,413 | 2,071 |
| GB hashed before the manifest | 14.8 | 18.7 | 25.6 | 19.2 |
| Commits and GB read back at the end | 128, 26 | 173, 34 | 179, 39 | 157, 32 |
| Longest push, `hf download`, `pull`, listing, in seconds | 61, 6, 12, 7 | 16, 13, 15, 12 | 37, 74, 16, 6 | 48, 27, 16, 12 |
| Violations | 0 | 0 | 0 | 0 |

Clients called gateways directly, with no balancer. In runs 1 to 3, the pushes that failed otherwise had their connections refused by a dead gateway, and in each wait of over 30 s
the client's gateway had been killed. Reads failed only on a dead gateway, after a squash or deletion, or with the documented 412 for a range of a branch. One such download took 27 s to fail.
In run 4, one push met a dead gateway, and two by the Python API named a repository that the driver had not created yet.

## Seen on the way

- During the upgrade, an old gateway that asks a new one to hash a file is refused (`may not call POST /v1/files/sum`). It logs a warning and turns to another gateway. No push failed for it.
- In run 3, stagers that flipped bits gave 9 wrong hashes. The hub caught them, and listed the right ones.
- The 48 s push of run 4 was the first edit of the last repository, with every host capped at 50 kB/s and no other fault. The cause was not found out; a missing kept copy would explain it.
- The checker was corrected twice. In run 2 it took the client's "Local entry not found. Connection refused" for a 404. In run 3 the driver left one file of an earlier push
  in the last repository's folder without recording it, so that file's recorded hash was added before the check.

## Not checked

- Ten minutes of faults on the last commit: run 4 was cut short for time. The upgrade was not repeated on that commit.
- A missing `fsync`, since a killed process loses no write. Nor full disks, moved clocks, files above about 160 MB, or two writers in one repository.
- A tag's earlier two commits, retention and purges. Outsiders sent no dedup queries by chunk hash.
- That the TLS records are secret or resist tampering. The runs show only that they carry the right bytes, also between the two releases.
