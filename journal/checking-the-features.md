# Checking the features round the storage core

A model that wrote none of the code, and changed no code or test, checked commit `6f8c345`. It found six faults. On `a62e410`, five no longer show,
and the sixth is a stated limit. All runs were on one shared 32-core machine, with the nodes' folders in RAM, so no time is a figure.

## Method

The driver shares no code with the fault harness, and is not in the repository. It uses huggingface_hub 2.9, 1.32 and 0.36 with Xet on, git, the `granary` commands and
signals on `granary up` clusters, and judges what lands on the client's disk. It adds a proxy that loses a commit's answer, a small OpenID Connect provider,
and plain HTTP for web forms and one range read.

- **Scenes.** Each sets something up and then checks it. All ran on a new cluster, and again with the setup on `258acbeb` and an upgrade, node by node, in between.
  Seed 11 had 317 scenes, and seed 21 had 337.
- **Storms.** Some 30 users push, read, clone, pull, train under retention, rename, undelete and lose access, while nodes are killed, paused, cut off and emptied.
  Each ends by losing 20 hosts, 2 stagers and 2 control nodes. Two of the four began with an upgrade under that load.
- **Operators' scenes** have a cluster each, and ran two or three times.
- **The checker can fail.** It reported all nine kinds of altered record in every storm. On `258acbeb` a storm showed 176 violations of six kinds. The scenes failed there in every area below
  that has a fix, except imports that race a commit. Held shards, the small disk and the undo of 10,000 files were not run there in their final form.

## Promises on `6f8c345`

Scenes are counted as checks passed on the new cluster with seed 21. The upgraded cluster failed the same checks, and so did seed 11.
Seed 11 also failed two pull scenes that expected an edited file to stay in place. The manual has it set aside, so the driver now looks for its bytes there.

| Promise | Runs | Result |
|---|---|---|
| Saved files survive, and a read is one whole commit, no older than its start | 4 storms: 200 faults, 1,990 pushes, 3,479 downloads, 4,296 pulls, 357 clones | Held |
| What was private stays so | 111 of 111; 686 probes in storms were refused | Held |
| Sign-in, lapsed roles, the members page | 17 of 17 | Held |
| A server that lost access fails | 195 of 195 | Held. In storms 8 used their old copy while their gateway was dead or frozen, a stated limit |
| A commit id means one tree | 107 of 131 | Whole ids held. **Short ones did not** (1) |
| Imports | 25 of 28 | No commit was dropped. **Two small faults** (5, 6) |
| A repeat undoes nothing, and the same upload made on purpose lands | 128 of 128, and 241 of 241 | Held |
| `HfFileSystem` does not mix versions | 362 of 365; 1,901 reads in storms | **Broken in a forked worker** (3) |
| A clone is right and clean, or refused | 180 of 180 | Held |
| Retention leaves N whole checkpoints, as its dry run says | 32 kinds of trainer, N from 1 to 3, moves and killed uploads: 424 of 432; 979 reads in storms | **Broken by three crash loops** (2) |
| An undo is whole, and spares live refs | 9 of 9; 10,000 files just before the grace ends, 8 times; after a restore, twice; 63 undeletes in storms | Held |
| Quotas and pull requests | 18 of 27 | **An owner could pass its quota** (4) |
| A pull spares the user's files, and leaves nothing older | 120 of 120; a disk that is too small | Held |
| The status counts each follower once | 6 of 6 | Held |
| The backups of lost commits stay | Rollbacks across a compaction: plain, with late hosts, and with an upgrade. Each twice | Held |
| Hosts that lose shards stop getting them | 10 of 50 hosts, 4 runs of 36 pushes | Held, from the fourth push at the latest. Hosts that spare small pieces got shards again in at least one run, and those were repaired |
| A held shard is copied again; reads go first on slow hosts | Each twice | Held |

The new rules start late in an upgrade. Before the version rose, the two storms saw 141 private names become public, 264 old copies after a removal,
and 100 reads of checkpoints that retention had purged. Afterwards they saw only the stated limit above.

## Findings

| | What happened | On `a62e410` |
|---|---|---|
| 1 | In a duplicate of a squashed repository, or a new one with an old name, a tag or branch named after 7 or 12 digits of an old id gave other files, with exit 0 | Gone |
| 2 | `--last N` purged whole checkpoints when each restart committed another rank's shard, when a job gained a rank and then kept dying, and when it kept dying before its index | Gone. [The manual](../docs/space.md#retention) names crash loops that remain |
| 3 | A file is open and partly read, and is then replaced. The parent calls `invalidate_cache()` (2.9, 1.32) or writes another file (2.9), and forks. The child reads on in the new version | **Still so,** and now a stated limit |
| 4 | A copy or a branch from an outsider's pull request took an owner to 4.5 MB of a 3 MB quota | Gone |
| 5 | After an `imported/` tag was deleted, the next import failed on an untouched tag | Gone |
| 6 | A process that had downloaded an id got a 404 for it after the repository was deleted and imported again | Gone |

Each showed in all four runs of the scenes. On `a62e410` only their scenes (seed 31, also upgraded), all of retention's and one storm of 20 faults (seed 32) were run.
Retention also keeps too much: it purged nothing from step folders that shrink a little each time.

## The whole check again, on `290c78c`

The unchanged driver ran again with seed 31: 338 scenes, 339 across an upgrade, the operators' scenes, and two storms with 113 faults, 1,238 pushes and 6,081 reads.
The storms broke no promise. Seven checks failed. Six are finding 3. In the seventh, `hf cache prune` ran in a loop beside ten pulls, and one pull's files were incomplete 0.3 s after it ended.
That was not traced. Prune reads the refs, then lists the snapshots, then deletes, all with no lock, so one that pauses after its first step misses a pin. It is [a stated limit](../docs/pull.md#sharing-a-cache).

## Not checked

- Periods of 15 minutes, a day or 30 days, the later trials of sick hosts, and sign-in across an upgrade.
- A stolen gateway's key, the systemd unit and the DaemonSet, HAProxy, TLS and `--anonymous-read`.
- `transformers`, `datasets`, the JavaScript and Rust clients, clients with Xet off, and imports from a hub that is not Granary.
- Power cuts, moved clocks, any speed, and files above 24 MiB. The project's own tests were neither read nor run.
