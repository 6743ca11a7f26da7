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
number, which left the case of an explicit `--backup`. [Random starting numbers](two-histories.md) closed that, and B with it.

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

## Kept copies, top-ups and `granary pull` (c966d6b)

**Method.** Stock clients 2.9, 1.32 and 0.36 and real `granary pull` processes ran against clusters of 30 to 40 hosts. What they sent, and what
reached their disks, was recorded and checked against these promises. The checker caught wrong bytes, a mixed folder and an old revision planted in a record.

| Promise | Runs | Result |
|---|---|---|
| At an upload's commit, each bundle has 30 shards or 3 copies | Seeds 1 to 8: 60 commits of 100 MiB files, 322 bundles. Hosts were emptied or lost before the upload, after it, or after the preparation. Repair was throttled, and stagers were frozen as the commit returned, to count pieces. Even seeds had cleanup at a grace of 8 s. Six more commits had two stagers emptied | Held. Five runs then lost 20 hosts, 2 stagers and 2 control nodes, and read back. A fault in the driver skipped that step in the other three, and four rounds in all |
| A rename, copy or duplicate is as safe as its source | Made on 11 shards; then the source was deleted and cleaned up | Held |
| Abandoned preparations give their space back | 27, in 9 runs | No piece was left. Kept copies took up to 121 s to go after an election, which is within the documented limit; one run stopped waiting at 40 s |
| Stagers stay within `--staging-size` | Sampled in the runs with large pushes; one had 48 pushes of 90 MiB through stagers of 160 MiB | Held, except in 3 of 4 runs where the driver itself filled holes in kept copies and swapped them |
| A kept copy is only a cache, and goes with its generation | 8 runs (seeds 1 twice, 2, 3, 11 to 14) with damaged copies, a purge while the keeper was down, and a restore | Held |
| A pull gives one whole commit, no older than its start; a killed one leaves the old revision | Seeds 1 and 2: 331 commits, 87 node faults, 1,538 finished pulls, 1,230 killed, 378 altered files, and a follower | Held for the cache. **A local folder kept old files** |
| A pull repairs altered bases, needs access, and fails on a revoked token or without a quorum | 47 pulls, and requests for a private file's recipes and chunks | Held |
| The three faults just fixed: a push after a rollback with late hosts, and founding again after a restore or a power cut | One run each | Clean |

**Findings.**

1. `--local-dir` deletes a file that the user has replaced with an older one (`mv`, `cp -p`), or edited within a second of the pull, once a commit drops that path. 6 of 6. It judges by modification time alone.
2. If a pull is killed among a local folder's renames and the ref then moves, files of the interrupted commit stay for ever. 20 of 20 aimed kills; random kills left 12 files. Files are renamed in before their notes.
3. Without a quorum a pull gave up after 60 s, where the page says 30.

The first two are fixed in `pull/folder/stale.go`, which goes by hashes. The page was corrected for the third.

**Changed tests,** judged by reading.

- As strict or stricter: sizes in allocated blocks, the watcher's dropping of kept copies (without it they would hide bad shards), `TestCommitWaitsForDurableBundles`,
  the interleavings (every commit is now checked), and the additions to the largest-file, reader and `from_pretrained` tests.
- `TestCopyOfWeakFilesStopsAtItsStep` follows the new rule, and is as strict about the step's cost. It loses every copy, so it does not test the boundary of 9 and 10 shards.
- The planted flip now also counts as caught when a committed file is gone. That is a little looser: any lost file passes, whatever lost it.
  It is the bug's real effect, and no check of the product changed.

**Not checked.** Power cuts, full disks, reflinks, datasets and merges; files large enough for a preparation of several steps (over 8 GiB);
a loss aimed between a preparation and the commit of the same request; upgrades; fairness among top-ups; timings.

## The index by host, peers, patches and forks (4cbe104)

**Method.** Stock clients and real `granary pull` processes ran against clusters of 30 to 40 hosts, and what they sent and got was recorded.
The checker caught wrong bytes, a mixed folder and an old revision planted in a record.

| Promise | Runs | Result |
|---|---|---|
| A local folder keeps the user's files, and loses old shards after a kill | The two scenes that had failed: 4 changed files and 10 aimed kills. Then 15 variants | Both are fixed. **Two narrower cases keep old shards** |
| Saved files survive faults | Storm seed 907: 199 pushes, 401 pulls, 45 faults; 2 pushes and 2 pulls lost their connections. Then 20 hosts and every control node were lost. 11 scenes that roll back, empty, swap or clone hosts | Held. All 199 commits read back |
| `status`, `fsck` and `inspect` agree with the disks | Seeds 1 and 2: 28 comparisons over up to 43 bundles, with repair throttled and leaders killed. Seed 2 ran on a build with 8 generations to a bucket | Counts were exact within 2 s, or after 15 s for stopped hosts, when they count as lost |
| A pull with peers and patches gives one whole commit, no older than its start | Seeds 1 and 2: six pullers, 109 commits, 319 finished pulls (201 used peers), about 3,000 patches, 47 altered bases. Killed: 98 pulling, 41 serving, 22 gateways | Held. Every pull that was not killed succeeded |
| A patch needs access to the revision and its base, at the hub and at a peer | A private base, a private revision, and 1,101 files. Cached patches, borrowed tickets, and announces that leave out the base. 50 pulls by an outsider during faults | Held. A reader was served. A purge or a removal ended patches and new tickets at once |
| A dedup hit in another repository reveals only what the caller can read | Files of 1 and 40 MiB; a repository made private; a removed member's own uploads; bundles shared with private files; a purge. About 10,000 queries during 12 changes of visibility, with paused or cut-off gateways and killed leaders | Held |

**Findings.** Neither loses data.

1. A local folder that was copied with `cp -r`, or a shard that was touched, keeps its old shards for good: 6 of 6. A newer modification time drops the file's note, so it is never hashed.
2. If a pull is killed among its renames and the next one uses `--include`, the shards that were renamed in stay for good: 3 of 3. That pull removes the whole list of files being placed.

Both are fixed: a note is now only a hint whatever its age, and the list keeps the files that a pull left out.

**Changed tests.** The first was run; the others were judged by reading.

- `manyPartFiles` states sizes, as stock uploads do. The assertions are the same, so it is as strict for uploads. Its old input, which means copies, is now prepared in steps and accepted whole, and the rest of the test passes on it.
  This test no longer covers such a commit.
- The tour's `make-during-upgrade` is stricter: a refused purge is tolerated only during the upgrade, and a strict tour follows it.
- `TestInventoryOverManyWindows` keeps its assertions, with buckets of 8 generations in place of windows of 7 pieces. `TestRepairYieldsToUsersUnlessABundleIsNearLoss` still demands an exact ratio, now the new default.
  `BenchmarkWalks`, which was removed, asserted nothing.

**Not checked.** The index at full size, or across buckets of the real size; peers on separate machines, behind a balancer, or sending wrong bytes; a ticket's expiry;
the catalog benchmark's polling; `test/upgrade` itself; power cuts; timings.

## Compaction, retention, undo, git and import (c233787)

A model that wrote none of the code ran five storms with nine stock clients: 10,103 steps, 73,316 downloads checked by SHA-256, 357 faults, 790 compactions and
1,387 undos. They broke no promise. Its aimed scenes found 15 faults, nearly all where two features meet. All are fixed.

| Finding | Why our tests missed it |
|---|---|
| `git clone` gave pointers for weights, with exit 0 | The test uploaded its own `.gitattributes` |
| `--last 3` kept one upload, when the client split it over step-numbered files | Our uploads were one commit each |
| Control disks from before a compaction lost a file, and cleanup then deleted the only backup that had it | No scene put a rollback after a compaction |
| Retention took a regular file with a large one's bytes, and purged what a moved branch had just had | Only heads were looked at, and only commits' times |
| An undo that a quota refused stayed half done | Our purges fitted in one step |
| `fsck --deep` skipped a slow host's pieces of backups | It shared the background mending's short wait |

The third has the least fix: the backup is kept, and `status` names it. A plain restore still takes the newest.
One host did not come back from a restart, and its log was not kept.

## Held shards, keys, scopes and names (6fbb1a5 to 075b9fb)

Another model ran four storms: 20,586 operations, 9,578 checked downloads, 210 faults, 47 rotations and 2,259 compactions. It found no wrong or old bytes and no leak.
In two storms 87 final reads got 401, because the driver retired the key at once and the client keeps its Xet token; the manual now says so.

| Finding | Fix |
|---|---|
| A writer's branch answered for a protected tag in `git clone --branch` | git is not shown such a branch, and the tag cannot be deleted while it exists |
| A hand-over dropped the leaver's protections, and the new owner's rule purged the history | The repository keeps both |
| `status` and `fsck` left out held shards, and then, after the first fix, trusted a single holder | They count for reading, and for margin only on three stagers |

**Changed tests.** The two checkers judged every edit to a fault test since 4cbe104. One is looser: `TestBackupOutlivesAReplacementInAMix` allows the one refusal that a push
across the loss of its bundle must get.

**Not checked.** OpenID Connect, TLS, power cuts, mixed releases and real sizes. No storm requires that a shard was ever held.

## HAProxy and download URLs (6087baf)

A third model put stock clients behind the shipped HAProxy config: 96 pushes, 317 downloads, 9 faults and 413 compactions. Download URLs gave the right bytes throughout.
The proxy had clients [repeat some changes](silent-gateways.md#what-the-client-does-not-repeat), which is fixed. Two findings are stated limits: `upload_folder` itself
repeats a commit whose answer was lost, and a push that begins while the proxy's two checks disagree is never closed.

## What failing tests showed

- **`control replace` failed when the leader changed during the call,** and **`status` counted a backup's shards on hosts that had come back empty.** Each failed one test once, on a machine
  with a load average near 100. Sixty more runs of the second test then showed a mending that waited a minute for a stalled host.
- **All five replicas differed.** It showed only as a line in the log of a test that had failed for another reason. The audit trail numbers entries in the order of a command's writes,
  and `NodesBooted` had always gone through a map, which until then did no harm. No storm looked for that line. Now every cluster test fails on it, and a test refuses such loops.
- **A drain could wait an hour,** in 3 of 40 runs. The catalog set off the mending of backups, which then went by a roster that did not yet show the change. It is 0 of 150 since.
- **Two soaks (seeds 7000 and 7003) saw a commit that nobody had sent.** Its bytes were a whole model of the harness's own, and the check ran in mid-storm on finished calls only. We infer that a stock client
  was still repeating that commit. The history was not kept, and three more runs of seed 7000 did not meet the case. Interim checks now count calls under way; the last check is unchanged.
