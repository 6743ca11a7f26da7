# The journal

Each file records one decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code of its day, and [the manual](../README.md#manual) describes today's.
These decisions matter most. [bugs/](bugs) has a file for each bug, with its cause and fix.

## Where the work stands

A step of 140 GB takes 14.0 s, or 4.6 times its limit, and 7.7 times with a slow stager. [Where the time goes](where-the-time-goes.md) has both tables at full size, and what stands in the way.

| Decision of version 8 | Why |
|---|---|
| [A bundle leans on one bundle of the previous version](self-contained-bundles.md) | Its edges lay on other stagers |
| [A stager fetches before it takes a core, and keeps its run's packs](a-stagers-backlog.md) | It was three times slower just when it was behind |
| [Stagers give receipts for SHA-256, and the leader hears of files](receipts.md) | The leader was 73% busy, and a relay followed the last bundle |
| [Trainers' patches lie on stagers' disks](the-feed.md) | Gateways dropped them, and coded them again at 10 to 30 times the cost |
| [A step needs no recipes, and missed steps are applied in turn](a-step-without-recipes.md) | A server that had missed one took 99 s |
| [Retention counts only what a client declared](declared-checkpoints.md) | Inferring checkpoints lost some in every release |

**Left, in order:**

1. **The push.** Two or three holders for each base, with hedging, and then deleting the gateway's rebuilding. Until then a slow stager holds its bundles for up to 30 s. Stagers also need fewer passes: build both bolder designs.
   Packs fill only if the trainer says that more is coming. `ListChanges` is over half of the leader's calls, and we have not looked why.
2. **The pull.** A server's time follows its one gateway. Followers that have switched fetch recipes, and stagers place packs, while the others still pull. Peers' windows are not in bytes, a chain's memory is not held to its limit,
   and churn, cold joiners and five missed steps at full size are untouched.
3. **Releases.** Old weights still pass beside an upload that the stock client splits, beside another rank's `.pth`, and beside a file with `lora` in its name. A push that changes nothing does not lift a refusal.
   Retention can still lose a step whose pieces go to different folders.
4. **Not begun:** the Python package, layouts, whole bytes, the whole lab, and the shorter manual.
5. **Tests.** The storms have no slow stager, no follower that falls behind, and no planted bug for receipts, the feed or chains. `make planted` has not run. The race detector is still off retention's trainers, and the other loosened tests stand.
   Nothing checks that default settings hold a full step's patches. `TestStatusShowsAReleaseAndItsStragglers` failed once on an overloaded machine, for no known reason.
   `TestRollingUpgradeUnderLoad` now takes 20 minutes and half of the pool's first room. On one machine, `bench scale` has 22 bundles for each stager, and not 100.

**Noticed:** a server that has missed a step moves twice the bytes, so 1.5 times a usual pull is below its limit wherever the link binds. Most changes of version 8 were timed only together, on an overloaded machine.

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
