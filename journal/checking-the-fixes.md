# Two more rounds of independent checking

Models that wrote none of the code, and changed no code or test, checked commit `14fb2fa`, and then `2770e50`, which has the fixes.
The first round found 17 faults and limits. The second found three more, and one loosened test. All runs were on one shared
32-core machine, with the nodes' folders in RAM, so no time is a figure.

## Method

Two drivers and their checkers share no code with the fault harness, and are not in the repository. Both use huggingface_hub 2.9, 1.32
and 0.36, and judge the SHA-256 of what lands on the client's disk.

- **For clients.** Storms of 6 writers and 12 readers, with and without Xet, which commit, merge, tag, squash and purge. Nodes are killed,
  paused, cut off and corrupted. 21 scenes cover moving revisions, outages, hang-ups, revocation and floods.
- **For operators.** 44 scenes and storms wipe, swap and roll back disks, restore, drain and upgrade. They count the pieces on
  the disks beside what `status` and `fsck` say.
- **The second round** ran all of these with new seeds, and added 19 scenes and a storm that empties folders. One old scene passed without
  pulling, since a restored node now gets no seat, so a copy of it waits for four nodes.
- **The checkers can fail.** In both rounds they reported all ten kinds of altered record.

## Promises

| Promise | On `14fb2fa` | On `2770e50` |
|---|---|---|
| 1. A commit survives 2 control nodes, 2 stagers and 20 hosts | Held in storms. Broken by a needless restore, and by a push after a rollback | Held in storms. **Broken after a rollback** (A, B) |
| 1. A backup brings its files back | Broken by drains, older restores, founding again and mixed releases | Those held. **Broken by founding again soon after a restore** (C) |
| 2. Downloads are exact, and of one commit | `HfFileSystem` mixed two commits after losing its cookie | Held |
| 3. No gateway serves an older revision | Held | Held |
| 4. Uploads are never half visible | Held | Held |
| 5. Cleanup spares what is referenced | Held. But a sweep deleted a bundle's last shards, and a purge took more than it listed | Held, but for C |
| Pieces of lost commands are kept, and used | Not at version 1, nor once displaced | Held, also with 2 of 3 copies or 19 of 30 shards damaged |
| Revoking holds at once; no user stalls another | A slow commit outlived its token. Uploads starved reads, and small commits starved large ones and purges | Held |

## Runs

| Commit | Storm | Seeds | Faults | Pushes saved | Pulls checked | Violations |
|---|---|---|---|---|---|---|
| `14fb2fa` | Clients | 301, 302 | 142 | 4,387 | 11,709 | 0 |
| `14fb2fa` | Operators: plain, and upgrades | 1; 1, 2 | 194 | 441 | 890 | 0 |
| `14fb2fa` | Restore, accepted loss, rollback | 11 to 13 | 92 | 417 | 618 | 0 |
| `2770e50` | Clients | 401 | 79 | 2,247 | 6,012 | 0 |
| `2770e50` | Clients, with 27 faults that empty folders | 402 | 39 | 1,328 | 3,472 | 0 |
| `2770e50` | Operators: plain, and an upgrade | 31, 32 | 121 | 281 | 571 | 0 |
| `2770e50` | Restore, accepted loss, rollback | 33 to 35 | 92 | 246 | 374 | 0 |
| `2770e50` | TLS for clients and between all nodes | 41 | 40 | 81 | 163 | 0 |
| `2770e50` | Upgrades, each with every process killed three times | 41 to 43 | 57 | 171 | 349 | 0 |

On `2770e50`, 43 of the 44 operators' scenes passed, and 224 of the 225 checks in the clients' scenes. The other two are stated limits: a swapped
first-release folder with no pieces, and `hf_xet` 1.2. So are the 18 pulls that used an old copy while their gateway was dead or frozen.
In storm 401, each of the 67 pulls that got a 404 or 410 overlapped a squash or purge. Four new scenes were run again after the machine's disk filled.

## Found on `2770e50`

| | What happens | Runs |
|---|---|---|
| A | Control disks are rolled back to before a cleanup, and start before the hosts. A push of the deleted bytes succeeds with no pieces, since silent hosts count as holding them | 3 of 3 |
| B | After the same rollback, a duplicate or a merge succeeds on a bundle with no pieces. Only the page on control nodes said so | 4 of 4 |
| C | A cluster founded within 2.3 hours of a restore, or 16 s of a power cut, gets lower numbers than the earlier one. A later restore takes the earlier catalog for the newest, and deletes the new cluster's backup and files | 5 of 5 |

A now waits for ten of the bundle's hosts. B is a stated limit, since the source is lost already. For C a restore goes by time and not by
number, which leaves the case that [the guarantees](../docs/guarantees.md#known-faults) list.

## Changes to existing tests

The first round found the three tests that had been loosened strict again. It also found less cover of version 1 and of `CopyShard`, both since restored for the
catalog's scripts and the erasure tests, and a heavy soak that stores less at once. The second read every later change that alters more than names. No test was removed.

| Test | Change | Judgement |
|---|---|---|
| The upgrade tests' tour | A purge may be refused as "not finished" | **Looser.** The refusal passed at version 2 as well. It is now allowed only during the upgrade, and a strict tour follows |
| `TestTreesAndCountsMatchAPlainModel` | One new, bounded table may keep rows | As strict on the old tables |
| The two tests of the largest commits | Run without the race detector | The same assertions |
| `TestADownloadKeepsItsTermsWhileItsRepositoryChanges` | 0.36 takes a snapshot, as it gets no Xet for one file of a branch | As strict: it must still use a signed URL, and get the right bytes |
| `TestStalledRequestsAreCutOffAndHoldUpNobodyElse` | Sends 128 KiB, not 100 bytes | As strict: it still requires requests that wait for memory |
| `TestBodiesMustKeepMovingButMayBeHeld`, the vital domain, the dying host, full disks | Changes to setup or cleanup | The same assertions |
| The failed duplicate, restoring twice, the rejoin model, moving revisions, erasure, the catalog's scripts, the fault harness | More cases, versions, trials and planted bugs | Stricter |

## Not checked

- A missing `fsync`, since a killed process loses no write. Nor moved clocks, on which founding depends.
- The design load, any speed, files above 2 GiB, or a mix of releases for more than a minute.
- HAProxy with TLS, `--anonymous-read`, token expiry, the JavaScript client, `transformers` and `datasets`.
- The project's own tests were read, not run. One planted bug had not been caught yet.
