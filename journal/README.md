# The journal

Each file records one decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code of its day, and [the manual](../README.md#manual) describes today's.
These decisions matter most. [bugs/](bugs) has a file for each bug, with its cause and fix.

## Where the work stands

A calm step of 140 GB takes 7.4 s, or 2.0 times its limit, and the worst of fourteen took 3.5 times. [Where the time goes](where-the-time-goes.md) has the three tables at full size, and what stands in the way.

| Decision of version 8 | Why |
|---|---|
| [A bundle leans on one bundle of the previous version](self-contained-bundles.md) | Its edges lay on other stagers |
| [A stager fetches before it takes a core, and keeps its run's packs](a-stagers-backlog.md) | It was three times slower just when it was behind |
| [Stagers give receipts for SHA-256, and the leader hears of files](receipts.md) | The leader was 73% busy, and a relay followed the last bundle |
| [Trainers' patches lie on stagers' disks](the-feed.md) | Gateways dropped them, and coded them again at 10 to 30 times the cost |
| [A step needs no recipes, and missed steps are applied in turn](a-step-without-recipes.md) | A server that had missed one took 99 s |
| [Retention counts only what a client declared](declared-checkpoints.md) | Inferring checkpoints lost some in every release |
| [A step is stored as it came, and checked against the last one in memory](chains.md) | Stagers decoded four patches and encoded one. Either change alone gains under a tenth |
| [Each base has two holders](two-holders.md) | Nothing could take a slow stager's bundles |
| [Followers patch during the push](overlap.md) | The pull was a quarter of a step |
| [Followers cover for silent peers, and wait for cold ones](silent-peers.md) | A frozen peer kept its share, and a cold one's revision vanished under it |
| [Files are matched by their bytes](matching-by-bytes.md) | Most layouts silently got no patch |
| Python [publishes from two shared memories](publishing-from-memory.md), and [follows in one](following-in-memory.md) | Saving and loading files took longer than the step |
| [Releases for fleets that come and go](elastic-fleets.md), and [quotas on stored bytes](quotas-on-stored-bytes.md) | One dead server failed every wait, and a step was charged in full |

**Left, in order:**

1. **The push's tail.** A rank that loses half of its CPU takes three times as long to read. A commit still tops up first if a host of a base is down, which cost 2 and 4 s in two steps of fourteen, and a pack now waits for such top-ups too.
   Stagers code 6% of calm bundles twice, send 15 times the patch, and fill the second holders only after the first step. One run of 35 GB had two very slow steps whose logs we lost, and we mended only what reading suggested.
   The leader gets 59 calls a GB: a confirmation and a lineage for each bundle, and `GetGenerations`, whose caller we have not found. Dense steps cost stagers 17 CPU s/GB. No run has reached step 30.
2. **The pull.** A server that has missed a step, or the overlap, is no quicker than before. Five missed steps are untimed. A frozen gateway delays the news by up to 15 s, and weight files under 256 KiB are pulled whole.
   Churn and cold joins were timed only on four cores, where the old code met the goals too. A lost site took 2.2 copies of a small checkpoint, for no known reason.
3. **Python.** The loop takes 0.55 of the files' at 270 MB, against a goal of 0.4, and one disturbed run of 2 GB gained nothing. CUDA has never run, since no GPU was to be had in six tries: `python/tests/test_cuda.py` and `test_follower_cuda.py` need only torch and the binary. Nor have ranks on several machines, or models over a few GB.
   Ranks whose sharded shapes differ abort inside gloo, and one whose generator raises late can leave the others in a collective. The publisher pairs tensors by name, beside the one matcher.
4. **Layouts.** Small Orbax and Zarr checkpoints miss the goal. After `hf upload`, large files of fused tensors pull 20 times their patch. Planning the pull of 600 small uncompressed files takes 2 to 3 s, where release 7 took 0.2.
   Text can now be stored as a patch, and then downloads uncompressed.
5. **Releases and retention.** An old `model_100.pt` passes beside a new `model_200.pt`, as do old safetensors beside a newer `.pt`. A value head or an fp16 variant that is pushed later needs `--force`.
   Retention can still lose a step whose pieces go to different folders in no fixed order. `--min-ready` passes a new tag that has no followers.
6. **Not begun:** `pull --serve`, byte planes from the trainer, stagers that pass copies on, the whole lab, `granary steps`, and the shorter manual, which has grown to 45,900 words.
7. **Tests.** `make planted` has not run whole, and has no stale holder. The storms do not push with `--early`. The race detector is still off retention's trainers, and the other loosened tests stand.
   A late request's detour and the feed's restoring have only unit tests. `TestRollingUpgradeUnderLoad` takes 20 minutes and half of the pool's first room.
   [Six tests failed](bugs/six-failures-after-holders-and-chains.md) in the last whole run, and the causes of three are likely but not shown.

**Noticed:** with the overlap, "1.5 times a usual pull" is no longer a fair goal for a server that is behind, and the limit's pull no longer follows its push. A chain that has the same bundle twice, after a rollback, cannot be extended from its base,
so that bundle goes plain. A stager's spare memory keeps old bytes until it is reused. *Keeper* still has other meanings in `gateway/rollout` and `client/pull/keeper`.

## Shipping a training step

Start with [a step, end to end](a-step-end-to-end.md), which says what each stage gained. [What a step has left](what-a-step-has-left.md) says where the time still goes.
[Measuring with patches](measuring-with-patches.md) has the runs behind the manual's figures, and [earlier figures](earlier-figures.md) the older ones. [What the fixes of version 7 cost](what-the-fixes-of-version-7-cost.md) compares it with the sixth release.

| Decision | Why |
|---|---|
| [One patch coder for pushes, storage and pulls](patch-coder.md) | It lies on every path, and the first took 3 to 5 CPU s for each GB |
| [A bundle may be stored as a patch](patched-bundles.md) | Ten trained versions shared no chunk. They took 0.87 of their size, and take 0.12 as patches |
| [Patches are two deep, and no deeper](second-level.md) | With one level they grow as training moves on, and long chains slow every read |
| [Trainers get a client of our own](pushing-from-a-trainer.md) | The stock client sends 0.87 of a step, and cannot make one commit from many ranks |
| [A stock upload is patched before it is staged](coding-before-staging.md) | Plain bundles that waited for their commit did not fit in staging |
| [The hub reads a base once](the-hubs-step.md) | Stagers read it four times, and coded each bundle on one core |
| [A user has 128 small files checked at once](checking-many-small-files.md) | Busy keepers seemed silent, and their spares overloaded the others |
| [Servers get the trainer's own patch](a-servers-step.md) | A small patch still cost a server three times the least processor time |
| [Servers share parts by our own protocol](pull-peers.md), and [stay connected between steps](a-standing-fleet.md) | A torrent library took more copies from the hub |
| [Gateways need memory in proportion to a step](steps-on-separate-machines.md) | On separate machines 12 GB took 15 s and 96 GB took 33 s, but minutes if its patch did not fit |
| [A release moves its tag in one step](releases.md) | Deleting and creating it made lookups fail, and a rollback took as long as a release |
| [Large uploads pause for steps](steps-beside-a-state.md) | Saving a training state made other runs' steps take 3 to 4 times as long |

## Not waiting for the slowest host

| Decision | Why |
|---|---|
| [Uploads are staged first](where-an-upload-waits.md) | A bundle is then safe before any host has it. Placing first was built too, and lost |
| [Spare hosts take over from slow ones](slow-hosts.md) | With 5% of the hosts slow, 79% of bundles meet one |
| [Stagers hold the shards that a push finds missing](top-up.md) | Staging the bundle again took three whole copies for a missing tenth |
| [SHA-256's state travels to the bytes](moving-the-hash.md) | A push that changed 5% moved the other 95%, only to hash it |
| [The cache has a policy of its own](cache-policy.md) | Under LRU, a checkpoint that is larger than the cache never hits |

## Never losing a file

| Decision | Why |
|---|---|
| [Safety rests on the order of the catalog's steps](catalog-steps.md) | An order to delete must be right however late it arrives |
| [A control node has a new Raft id at each start](coming-back.md), which [chose the library](raft-library.md) | Raft assumes that a disk never forgets, and ours may be old or empty |
| [The control nodes agree on the time](cluster-time.md) | One wrong clock ended an undo and all backups within 3 s |
| [Shards are spread evenly over providers](failure-domains.md) | [A simulation](years-of-churn.md) found nearly all the risk in providers that vanish together |
| [Bundles are compacted](compaction.md) | The hosts held up to 9.6 times the live bytes, and purged bytes stayed |
| [Go's library does all encryption](sealing-and-tls.md) | Our own cipher was unaudited, and built for bytes that no longer move |
| [The hub makes the stock client fail](stale-downloads.md) | It otherwise exits 0 with an old copy, or with bytes of two commits |

[The fault harness](fault-harness.md) tests the promises, and [the check of patched bundles](checking-patched-bundles.md) extends it. [Tests under load](tests-under-load.md) says how chance failures were found. [Tests that were loosened](tests-that-were-loosened.md) has a verdict on each.
