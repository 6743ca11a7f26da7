# The journal

Each file records one decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code of its day, and [the manual](../README.md#manual) describes today's.
These decisions matter most. [bugs/](bugs) has a file for each bug, with its cause and fix.

## Where the work stands

The median step of 140 GB takes 6.5 s, or 2.1 times its limit. The worst of eighteen took 3.5 times, and the next 2.5. [Where the time goes](where-the-time-goes.md) has the four tables at full size, and what stands in the way.
[The whole lab](the-whole-lab-on-separate-machines.md) has run at a quarter of that size.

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
| [A restarting host is waited for](top-ups-and-steps.md), and [chains end between steps](ending-chains-between-steps.md) | Trainers waited for needless top-ups, and for a quarter of the bundles to be coded again |
| [Ranks read in place](reading-in-place.md) | A quarter of their CPU was copying |
| [Reads wait for no command, and bundles share their calls](the-leaders-load.md) | Lookups fell to a ninth beside small commits. It also says when the catalog must be split |
| [Held requests have pulses](catching-up.md) | A frozen gateway cost its followers 15 s |
| [Live packs outlast bases, and states pause for a whole step](the-whole-lab.md) | Short staging and saves slowed every run |
| [Gateways copy each other's events to time a step](timing-steps.md) | No command or page said how long a step took |
| [A follower serves its site](serving-a-site.md) | Stock clients took each step whole over the site's link |
| [Floats with no base are stored as byte planes](byte-planes.md) | LZ4 left bf16 at 0.86 on every link and disk |
| [Stagers pass copies on](passing-copies-on.md) | Each gateway sent three |

**Left, in order:**

1. **The step's tail.** One commit in eighteen still topped up for 4.7 s, for a host whose trouble we did not identify. A slow gateway held its servers for 1 to 2 s in six steps, since `bench scale` gives each client one address:
   run it with a load balancer, and see whether early pieces go round. Stagers send 20 times the patch, up from 15, and a pack has 10 bundles, down from 12. Ranks take 2.5 CPU s/GB, and the goal of 1.6 is untouched on tmpfs.
2. **The whole lab.** Short staging costs 3.4 times: a base that its keeper has no room for should move to its second holder. The smallest run takes 5 to 7 s while nodes die, for no known reason. A slow leader costs a small step 2.5 times.
   A rank costs the hub 30 to 40 ms, against 10, and 1,024 have not run. Nor has the lab at full size, or 1 TB. Batches of queries showed no gain from end to end, and could go.
3. **The promises' check** has not been made on this code, nor with power cuts on separate machines. The storms do not use `--early`, `--serve` or Python, and `make planted` has not run whole and has no stale holder.
4. **Servers.** One that has missed a step takes 2.7 to 4.4 s, of which the first 0.8 s bring nothing. Churn has been timed only in the lab's beats, where a new follower took 22 to 47 s.
5. **Whole bytes.** The first version and its first pull take 3.8 and 3.0 times their limits. They follow the slowest gateway, and the stagers' links, which carry the shards too. Stagers' CPU for them is uncut.
   `--serve` passes on files over 50 GB, and has not run behind a load balancer. Small Orbax and Zarr checkpoints miss their goal, and after `hf upload` large files of fused tensors pull 20 times their patch.
6. **Python.** The loop takes 0.46 to 0.50 of the files', against 0.4, and a server holds 1.2 copies or more. With `early`, 3 of 27 small steps took over a second, which is unexplained.
   CUDA has never run, since no GPU was to be had: `python/tests/test_cuda.py` and `test_follower_cuda.py` need only torch and the binary. Nor have ranks on several machines.
7. **Releases and retention.** An EMA copy or a full resume file that is pushed after the weights needs `--force`, as does the first step of ranks that push apart. Old weights pass if a copy of them is pushed last.
   Retention can still lose a step of two ranks that send different folders, when the failures look like a healthy history.
8. **CI and the manual.** [CI is over 35 minutes](ci-time.md), the loosened tests stand, and docs/ is over 35,000 words. `tlsrecord` has no sound new timing.

**Noticed:** stock clients pay for byte planes: they get a version that `granary push` sent whole uncompressed. Eight virtual cores are about four, and the probe of a link varies threefold, so a limit is good to about a half.
With the overlap, "1.5 times a usual pull" is no fair goal for a server that is behind. A cold `granary pull` of a patched version is 8% slower on a quick link. Cold reads through chains of eight are untimed. One user's reports about many repositories can push another's steps out of `granary steps`.
`transformers` loads its old copy behind `--serve` when the hub is away. Deleting the state's part of `bench beside` took the only run that lost a provider during a save. *Keeper* still has other meanings in `gateway/rollout` and `client/pull/keeper`.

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
