# The independent check

A model that wrote none of the code, and changed no code or test, checked commit `94fe4a6` against its promises.
It found no violation, and one weakened test, which has been put right. All runs were on one shared 32-core machine,
with the nodes' folders in RAM.

## Method

The fault harness uses Granary's own Go client and reads the catalog, so it could share a mistake with the product.
The check therefore wrote a second driver and checker, which share no code with either and are not in the repository.

- **Clients.** Four processes, huggingface_hub 2.9.0 and 1.32 on each of two gateways, over Xet, by the Python API and
  `hf`. They push folders of four files (1 byte to about 3 MB, sharing chunks with deleted repositories), pull into empty
  caches, list, squash and delete. All four also commit to one repository. `gc` and `drop-caches` run every few seconds.
  Plain HTTP served for `/readyz`, the last deletions, and some lookups and reads in the scenes.
- **Cluster.** `up --gc-grace 2s --staging-size 128MiB --cache-size 64MiB`, otherwise the defaults.
- **Storms.** Overlapping kills, pauses (some past the time at which a node counts as lost), partitions both ways and
  one way, and slow or failing hosts. Wipes, rollbacks, flipped bytes and lies hit up to 2 control nodes, 2 stagers, 20
  hosts and both gateways between two repairs.
- **A bad day.** The leader, a second control node, 2 stagers and 20 hosts are killed and emptied at once, and stay
  down while the data is pulled through emptied gateways.
- **Scenes.** One scripted run of the cases that storms seldom reach.
- **The checker can fail.** Records altered to show a wrong file, a mixed folder, an old revision and a missing commit
  were each reported.

## Promises

| Promise | How it was checked | Result |
|---|---|---|
| 1. A commit survives two control nodes and two stagers | 4 bad days 0.11 to 0.25 s after a commit whose bundle was only staged, taking 2 of its 3 stagers | Held |
| 1. It survives 20 of its 30 hosts | 5 bad days that took 20 of that bundle's hosts. 2 more ended the runs, after a stop and start of `up`, and 511 saved revisions were read back | Held |
| 1. Old or empty control disks do not outvote the only copy | Scene: three nodes have a commit; one returns old, one empty, and the third is down | No old answer; the commit was there once the third returned |
| 2. Downloads are exact | Every pull's SHA-256s equal those of one push. A saved file never gets a final error. Scenes: 20 hosts lie, then all | Held. With all lying the read was refused and `fsck --deep` failed; both the bundles and the read recovered |
| 3. No gateway serves an older revision | No pull or listing is older than an earlier acknowledged commit or an earlier read. Scene: a gateway is stranded with the deposed leader | Held |
| 4. Uploads are never half visible | Every pull and listing is all of one push. Scene: 400 MiB pushed while nothing can be placed | Held open, invisible and under the cap; it then finished and read back |
| 5. Cleanup spares referenced chunks | The checks of 1 and 2, with 133 passes during the storms. Scene: both clients push again what cleanup has deleted | Held |
| Cleanup frees everything else | Every repository deleted at the end | No byte left on any host or stager |
| The hub repairs itself | After each storm all control nodes, stagers and gateways are ready, `fsck --deep` passes and no bundle is degraded | Held, within about 10 s |
| Access | Scenes: no token, another user and a read-only token; hosts' folders searched for a file's bytes, and control nodes' for a token | Held |
| The command line | `up`, `cluster.json`, `sim start`, `set`, `reset` and `drop-caches`, `status`, `inspect`, `gc`, `fsck`, `user add`, `token create` | Worked as documented |

Of 1,061 pushes in the storms, 10 failed. Seven lost their gateway. Three named a bundle that cleanup, with its 2 s grace, had
deleted, and were told to run the command again. Both are documented limits.

## Runs

| Commit | Driver | Seeds | Faults | Pushes saved | Pulls checked | Violations |
|---|---|---|---|---|---|---|
| `e004ab9` | Stock clients | 101, 102 | 127 | 428 | 892 | 0 |
| `fd89540` | Stock clients | 105, 106 | 196 | 965 | 1,839 | 0 |
| `f829e99` | `make soak`, shortened | 7001 to 7003 | 216 | 2,456 | 4,011 | 0 |
| `94fe4a6` | Stock clients | 201, 203 | 187 | 1,051 | 2,087 | 0 |
| `94fe4a6` | `make soak`, whole, in 11 minutes | 9100 to 9103 | 1,000 | 9,807 | 13,580 | 0 |

The scenes passed on `fd89540` (seed 104) and `94fe4a6` (202). Their first run, on `e004ab9` (103), stopped halfway on
the driver's own mistake: it waited for two staged bundles, and 128 MiB stagers were full with one of 64 MiB. The wait
now looks at the bytes in staging. No other run failed, and none was repeated.

## Changes to existing fault tests

Every commit up to `94fe4a6` that edits `test/faults`, `internal/catalog/interleave`, the consensus tests, or the
ship, backpressure, repair and cleanup tests in `test/e2e` was read. Most only add faults or checks. These are the others:

| Commit | Change | Judgement |
|---|---|---|
| `fb87dd4` | `TestAuditsFindRottingAndLyingHosts` passed if one of five liars lost its place, where it had required ten bad pieces | **Weaker.** `e8b5467` checks each of the ten hosts, and is as strict as the first form |
| `fb87dd4` | `TestCutOffHubRebuildsNothing` forbids lost hosts, no longer any lost node | Looser, but hosts are its subject, and it still requires that no shard moves |
| `6f86147` | A planted bug may take 480 faults to be caught, not 240 | Looser for the harness; the product's checks are the same |
| `43982ef` | The soak's heavy cluster gets 100 faults, not 264; the others get 300 | Less of that workload, for lack of space and not after a violation |
| `4a85adf`, `72c84e6` | Clients get a home gateway; hosts get 20 ms of latency; the placement wait is the default; the watcher asks the catalog for a file's generations | As strict: pieces are still counted on the disks |
| `8ab2f5b` | `TestChangedCheckpointCostsOnlyItsChanges` draws a change of 4.5% to 5.6% | As strict: the bounds on bytes sent and stored are the same |
| `f4c9789` | The model's placer refills a host's own slot | As strict: it follows the product's rule, and the invariants are the same |
| `cdcbe1a`, `0868d59`, `9140e7a` | Consensus tests: patience 90, 30, then 90 s; 30 values in a snapshot, not 60; `keepLog` 16 times larger | As strict: the snapshot still spans two frames, and a small state now keeps a sixteenth of `keepLog` |
| `ac4123b` | The restart test runs alone | The same assertions |

## Not checked

- A missing `fsync`: killing a process loses no write. Nor were disks filled or clocks moved.
- The design load (1.8 PB, 2 TB/h, 600 hosts, 2,500 pullers), any speed, or any file above about 400 MiB.
- The refusal after 20 minutes of full staging, backup and restore, `control replace`, TLS, organisations,
  `--anonymous-read`, and that knowing a hash opens no bytes. Failure domains and LFS were covered by the soak alone.
- `make planted` was not run.
