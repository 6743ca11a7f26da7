# The fault harness

The five promises had to be shown on separate processes, under faults as harsh as the promises allow, by a checker
that can itself be seen to fail. [test/README.md](../test/README.md) says what it does. This is why, and what
it found.

## Choices

**Promise 1 is checked on the disks.** Reading files back only finds loss, and a hub that keeps 29 shards loses nothing
until exactly the wrong 20 hosts go. So the harness lists the nodes' folders several times a second, and takes from
the catalog only which generations a file is made of. A piece that a fault took is excused until repair has been
seen to finish; any other shortfall is the hub's doing. The one violation below could not have been seen by a client.

**Storms, then a wait for repair.** A steady stream of faults either stays far below the promised losses or passes
them without anyone knowing. Each storm may harm 2 control nodes, 2 stagers and 20 hosts, and the next starts only
when the disks show 30 intact shards again. The load never stops.

**One marker file stands for a commit.** Every push rewrites all its paths and a small file that is never the same
twice. A ref is then a plain register for Porcupine, and a half-applied commit is a tree that nobody sent.

**Commits with no answer.** Left open for ever, each doubles Porcupine's search. One that nobody saw is dropped, and one
that was seen ends at its first sighting. The price is that a 412 is not judged.

**Planted bugs are build overlays,** so the product has no switch for them and the checkout is never edited.

## Planted bugs in the first version

All with seed 1. The table is of one run each, on the harness as it was before squashes and long absences were added. The count is of faults until the run stopped, at the end of a storm of 12.

| Promise | Bug | Faults |
|---|---|---|
| 1 | Staging is freed at 29 shards | 12 |
| 1 | A commit rests on two copies | 12 |
| 2 | A shard that fails its check is used | 12 |
| 2 | Cache files are not checked | 48 |
| 3 | A gateway reuses a confirmation for 20 ms | 24 |
| 3 | A leader answers without confirming that it leads | 108 |
| 4 | A commit is applied in two steps | 12 |
| 5 | A reference does not save a retired bundle | 0: cleanup alone shows it |

So the two storms that `make test` then had were a smoke test. Two of these eight needed more than their 24 faults.

`make planted` was run again on the code of `94fe4a6`, and stopped after five and a half minutes. Six were caught, in 12 to
36 faults, at least one for each promise. The unchecked cache files and the unconfirmed leader had not been caught by then.

## What the first version missed

It passed at once, which showed little.

- **Clients took a random gateway for each call.** One gateway that was cut off soon held them all, so nobody made the
  commits that it could have missed. In 24 faults only one commit ended without an answer. Now clients have a home
  gateway and hang up on the others.
- **Freeing at 29 shards took 216 faults to catch,** because placement nearly always finds a spare host. With a fault that
  leaves exactly 30 hosts, one of them failing, it takes 12.
- **A stale leader was not caught in almost 7 minutes.** One that is merely cut off steps down about when the next is
  elected. The fault now freezes it through the election. The planted bug was changed at the same time, from
  answering after a failed confirmation to skipping it, so the two results do not compare.
- **The data nearly fitted in the caches.** Every other storm now drops them three times a second.
- **No node stayed away long enough to be declared lost.** Adding that found the violation below in its first two runs.
- **A route that always fails looks like a retryable error.** On one build every plain GET panicked, and 264 faults passed
  before the final read-back stuck. Each recovery now includes both kinds of pull.

## What it found

**Repair could trade two shards for one (promise 1).** Twenty hosts were paused until they counted as lost, while the
other twenty returned wrong bytes, so their shards were marked missing. Repair gave such a host the index of a paused
one. The catalog emptied the host's own slot, and condemned the paused host's shard, which was good. When all came
back, the bundle had 29 shards by the hub's own hand. That many failures are beyond the promise, and nothing was
lost, but one absent host and one bad shard are enough for the same trade. A host whose shard is missing may now
refill only that slot, so a placed bundle always lists 30 hosts (`f4c9789`). That rule in turn made a restore skip
shards, which [the review](review.md) caught.

**Staging room leaked when a disk lost a staged copy.** The stager went on counting it, so staging never drained. The
seeded run in `make test` showed it once. The soaks never did, probably because a long run restarts every stager,
and a restart counts again (`f18d2ed`).

**A wiped control node replayed the whole log.** With a catalog of a few minutes' work it went 15 to 30 s without a vote, at
the lowest priority on a busy machine, and no soak had ever sent a snapshot. A small catalog now keeps a short log
(`9140e7a`), and the last soak below sent at least 33.

The review found wrong answers that hundreds of faults had not. The storms used one honest client, one user, one branch
and no operator's commands, so they said nothing about the rest.

## Runs of the first version

On a shared 32-core machine with a load average of 55 to 230, and all folders on tmpfs. Harness and product both
changed between runs.

| Product | Seeds | Faults | Result |
|---|---|---|---|
| `4a85adf` | 988833 to 988835 | 360 | Passed |
| `04e0edc` | 481391 | 264 | Stuck in the read-back, on the plain GET panic |
| `fb52f92` | 400, heavy | 120 | Passed. The fullest stager held 93 of 128 MiB |
| `405e016` | 1001, 1002 | 480 | Passed |
| `c6ce3de` | 2002, with domains | 216 | Passed |
| `c6ce3de`, built with the race detector | 2003 | 72 | **29 shards**, as above |
| `f4c9789` | 2003 | 264 | Passed |
| `f4c9789` | 2004, heavy | 252 | No violation, but stopped before the final checks because it took 11 GB |
| `b9d332b` | 3001, and 3002 with domains | 480 | Passed |
| `a9cfbe7` | 4001 | 132 | Passed |

That is 2,052 faults in runs that passed, 876 of them after the fix to repair. One more run was given up because the
harness's own one-second deadline could not be met at a load average of 366; it has none there now. [The independent check](independent-check.md) ran `make soak` whole.

## The second version

`7bc04b9` passed those runs, and a second review still found 19 groups of faults in it. Each addition answers one that the
storms could not have met.

| Added | Why |
|---|---|
| Three releases of the stock client, with and without Xet, judged by their disks | They keep a cache and check no hash, so they can exit 0 with old or mixed bytes where the Go client fails |
| A branch that moves several times a second, behind a proxy that delays and breaks plain GETs | A download is mixed only if the branch moves between its requests. All versions have one size, so no length gives it away |
| Three users, an organisation and guests | Access was never tried under faults |
| Branches, tags, squashes and purges | A tag was never the only thing that kept a file |
| Flips in memory, dropped writes, flapping, swapped folders, clones, full disks, hung-up commits | Disks, memory and operators never erred in these ways |
| A backup, storms, a long cut, and a restore | Nothing checked that what a backup names is still there |

**Rare faults come from a deck.** Drawn by weight, some would not come up in a short run. Each storm takes the next
four of 16, so the four storms of `make test` have them all.

**Faults that need exact timing are trials,** which run alone between storms. Inside a storm, other faults usually stop the
commits or reads that would show the bug. The unconfirmed leader went from 108 faults to 17, and the unchecked cache from
48 to 35.

**Wrong shards need a file that stays.** A shard that was sealed from flipped bytes looks whole in a listing. The deep
check finds it, but recovery waits until that check passes, and deleting the repository also makes it pass. So one trial
places files under flips in a repository that is never deleted, and reads them back.

**Three loosened tests are as strict as before.** The cut-off test forbids any lost node. A planted bug has 240 faults,
not 480. The heavy cluster gets as many storms as the others; its clients delete once they keep 768 MiB, which holds its
folders near 4 GB.

### Planted bugs

One run each, with seed 1. The first twelve were one whole `make planted` on `ab0e490`. The others were added after it,
with the trial of bad memory, and run in small groups. A storm has 16 faults, and two trials follow it.

| Promise | Bug | Faults |
|---|---|---|
| 1 | Staging is freed at 29 shards | 16 |
| 1 | A commit rests on two copies | 16 |
| 2 | A shard that fails its check is used | 124 |
| 2 | Rebuilt bytes do not meet the chunk table | 52 |
| 2 | Cache files are not checked | 35 |
| 3 | A gateway reuses a confirmation for 20 ms | 0 |
| 3 | A leader answers without confirming that it leads | 17 |
| 4 | A commit is applied in two steps | 16 |
| 5 | A reference does not save a retired bundle | 16 |
| 5 | A purge takes a file that a tag holds | 16 |
| Recovery | A host that keeps nothing is not blamed | 36 |
| Access | Any user may read a private repository | 16 |
| 1 | A host sweeps another host's folder | 70 |
| 2 | A plain download follows its branch | 16 |
| 3 | An outage lets the stock client use its old copy | 18 |
| 3 | A commit goes on after its client has hung up | 88 |
| Recovery | Bytes that flip before they are sealed are stored | 71 |
| 5 | An upload condemns the generation that a backup names | 16 |

The last one first passed unseen, because the owner's second push sent no bundle. Another user now sends the file.

On `54cd7c3`, on idle 8-core machines, 17 of the 18 broke the expected promise within 124 faults. The flipped bytes were
noticed too, but by a client whose committed file was gone, before the recovery that was expected to notice them. The test
counted that as a miss. For that bug it now accepts either.

### What it found

**A gateway died when its writes were refused.** The cache keeps pages in a file that exists only in memory, and grew it on
demand. A limit on file size applies to that too, and the cache panics if it cannot grow. The same limit kept the panic out of the log, so
this cause was found by reading, and shown by a unit test. The file now gets its whole length at the start.

**A damaged piece of a backup was never mended.** A storm damaged one host's copy of the index, the hub
reported itself whole, and a restore that named only that host failed and asked for more hosts. Mending went by the hosts' listings, and neither
audits nor `fsck --deep` read a backup's pieces. `fsck --deep` now does, and writes the damaged ones again.

**A starved machine looks like a stale read.** One run of `make test`'s storms, at a load average of several hundred, broke
promise 3: a stock download took 19 s and returned its old copy. The gateway's log shows that HEAD's 3 s deadline firing at the end of those
19 s, and the client, whose own limit is 10 s, returned 0.1 s later. So both had stood still, which is the stated limit of a frozen
gateway. The harness excuses only the freezes that it causes. We left it so.

### Runs

On the same machine, with a load average of up to 134.

| Product | Run | Faults | Result |
|---|---|---|---|
| `ab0e490` | The storms of `make test`, seeds 1 and 2 | 88 | Passed |
| `ab0e490` | Soak 5002 with domains, 5003, and 5005 heavy | 450 each | Passed, in 24 minutes. The fullest stager held 127 of 128 MiB |
| `ab0e490` | Soak 5004: eight restores, seeds 5004 to 5039 | 384 | Passed |
| `ab0e490` | Its ninth, 5044 | 16 | **A gateway ended by itself** |
| `ab0e490` | Seed 1, with the trial of bad memory | 72 | Passed |
| `ab0e490` | Soak 5006 | 450 | Passed, in 26 minutes |
| With the cache's fix | 5044 | 16 | The gateway lived. **The restore failed** on a damaged index |

That soak had four of its five clusters, and no trial of bad memory. Its clients made 45,674 commits, and the stock
clients 18,044 downloads.

On machines of 8 cores, one cluster to each:

| Product | Run | Faults | Result |
|---|---|---|---|
| `54cd7c3` | Soak 6001, 6002 and 6003 | 450 each | Passed |
| `54cd7c3` | Soak 6004, with nine restores | 400 | Passed |
| `54cd7c3` | Soak 6000, heavy | | **A stray copy was never swept.** A stamped folder was taken for unstamped before its first probe. Fixed in `2f804ef` |
| `bfd60ed` | Soak 7000 and 7002; 7004 with restores | 180 each; 160 | Passed |
| `4cbe104` | Soak 6001, 6002 and 6003; 6004 with restores | 450 each; 400 | Passed |
| `4cbe104` | `make planted` | | All 18 caught |
| `4cbe104` | Soak 6000, heavy | 142 | **A stager's folder was 2.5% over its cap**, just as four stagers were moved to disks of their own. The harness's copy filled the holes of their kept copies |
| The same, with a copy that keeps holes | Soak 6000 | 450 | Passed. The fullest stager held 127 of 128 MiB |
| `02e17df` | Soak 9000, 9002 and 9003; 9004 with restores | 450 each; 400 | Passed. One repair took [224 s](resting-after-work.md), and one 111 s for a reason not found |
| `02e17df` | Soak 9001 | | **The harness spun**, and was stopped. See the same page |
| `02e17df` | `make planted` | | All 25 caught |
| `73836b0` | Soak 9000 to 9003; 9004 with restores | 450 each; 400 | Passed. Each cluster's slowest repair took 58 to 89 s, where two on `02e17df` had none over 34 s. These were other machines, and we did not look further |
| `73836b0` | `make planted` | | **Failed, with 24 of 25.** The commit in two steps was reported as wrong bytes, and the run ended before it had also been seen as half a commit, which the test requires. It was not run again |

## Verdicts that do not depend on luck

A run ended at its first violation. But one bug breaks several promises, and which of them a client meets first is a matter of timing. So the commit in two
steps once failed its test, and two other bugs had been allowed to pass on promise 5 as well as their own. That allowance is gone.

- **A planted bug's run goes on until the promise that it names is broken,** or until a wait for the hub runs out. Other violations neither end it nor count.
  This also covers the bugs that had the same weakness and had been lucky: a swept folder or a retired bundle is promise 1 or 5 by how many pieces
  are left at the moment of looking, and a ref that moves early is promise 2 or 4.
- **Half a commit is looked for in the history,** where it stays. At the head it lasts for milliseconds. Every run now begins by pushing, and listing each ancestor.
- **Shards of wrong bytes are reported when a read meets them.** The hub answers with a retryable error, so the only verdict used to be a wait of five minutes that ran out.

Whether a storm sets a bug off within 240 faults is still chance. One run each, at a load average of 50 to 480:

| Bug | Promise | Faults until caught, with seeds 1 to 4 |
|---|---|---|
| A commit is applied in two steps | 4 | 0, 0, 0, 0 |
| A manifest does not save retired chunks | 2 | 16, 16, 16, 17 |
| Bytes that flip before they are sealed are stored | Recovery | 71, 71, 52, 71 |

## The third version

It adds trainers under retention, pulls beside the stock cache commands, hosts that lose shards, and compaction in the runs that end in a restore. Each cluster had a machine of 8 cores.

| Product | Run | Faults | Result |
|---|---|---|---|
| `6f8c345` | Soak 12000, 12001 and 12003; 12004 with restores | 450 each; 400 | Passed |
| `6f8c345` | Soak 12002 | 450 | **[One replica differed](a-replica-that-differed.md)** |
| `6f8c345` | Every planted bug | | All 27 caught, within 71 faults |
| `290c78c` | Soak 13004, in its second run (13009) | 96 | **A pull failed for good** when `hf cache rm` fell between two calls of `MkdirAll`. It now starts again |
| `290c78c` | Every planted bug | | **26 of 27.** No cold read met a gateway's bad memory in 216 faults. The trial of bad memory now makes such reads, and seeds 1 to 4 then caught the bug within 71 |
| `290c78c`, and `31af9f2` for the nodes that restarted late in the run | Soak 13000 to 13003 | 450 each | Passed. Two recoveries of the cluster with failure domains took 118 and 176 s, and were not traced |
| `31af9f2` | Soak 13004 with restores | 400 | Passed |
| `31af9f2`, with the new trial | Every planted bug | | All 27 caught, within 71 faults |
| `9243ead`, [reshaped](reshaping.md) | Soak 13000 to 13003; 13004 with restores | 25 storms each | Passed. The longest recovery took 83 s |
| `9243ead` | Every planted bug | | All 27 caught |
| `c8bec75` | Soak 14000 to 14003; 14004 with restores | 450 each; 400 | Passed. One recovery of the heavy cluster took 114 s, after a long absence of five hosts, and was not traced |

Three of the longest recoveries on `6f8c345` were traced. In two, of 85 and 100 s, the harness's own `fsck --deep` took 54 and 74 s after a long absence of hosts, where it usually takes 4.
In the third, of 70 s, 640 bundles stayed degraded for over 30 s on the cluster with failure domains. Hosts on trial are the likely cause, which was not confirmed.

## Half-working nodes

The storms end each fault within seconds, and judge only what clients are told. So a hub that stalled until a fault ended passed them, and testers found a dozen such stalls.
A storm of its own now keeps each of 13 ailments going until the hub has worked around it, and gives each push with its downloads 90 s.

- **A visitor keeps to one gateway while that says it is ready.** With a choice for each request, a retry would often reach a good gateway, and hide one that never steps aside.
- **Its last push must be placed while the ailment lasts.** Small pushes would not fill staging for a long time, so the bound alone misses a hub that places nothing.
- **It leaves out the stock clients, the servers and most of cleanup's clients.** Our first version had them, and waited for repair after each ailment. At a load average over 100, it took over two minutes to reach the first.

At that load the longest visit took 16 s. Four planted bugs were each caught by the bound: three in the first ailment, and the wait for a hung cache disk in the second.

It has no user who hogs uploads, and no leader whose reads alone hang, since so small a catalog is read from memory.
It does not check whom the hub blames while a stager is cut from the hosts.

## The last runs of version 5

All shared one machine with testers, at load averages of up to 650.

| Commit | Run | Result |
|---|---|---|
| `853ba681` | Soak 722546 to 722550 | **Stopped after 68 minutes, with 50 of 125 storms done.** Five runs with a restore had passed, and three clusters had no violation so far. On 722550, [retention took a log](bugs/retention-took-a-kept-checkpoints-log.md). That seed was not run again. An earlier start was stopped after 8 minutes, because it saturated the disk |
| `1c8feb92` | The soaks of failing disks and of half-working nodes | Passed, with 57 and 26 faults. The longest wait was 52 s, with a stager cut from the hosts |
| `8dcecd63` | `make planted` | **Failed, with 31 of 34.** The other three follow |
| `3e757619` | The old copy in an outage | Caught after 16 faults, once its edit was mended. A later fix had turned the old edit into a refusal, which was reported, but as promise 2 |
| `3e757619` | The wait for a hung cache disk | Caught in its third ailment. In the whole run it had been missed in six, so catching it is a matter of chance |
| `3e757619` | A confirmation that is reused for 20 ms | **Failed again.** The bug gives a stale 404 to an upload while the run is being set up. That ends the run with an error, but the checker does not judge uploads, so it names no promise |

A tester, which is a model, also recorded 91,751 requests on `3e757619`, beside 364 steps of faults that included failing disks and power cuts. Its own checker found no loss and no wrong bytes.
The stock client twice kept its old copy while nothing answered, which is a known issue. That checker would miss a file that retention took too early from an old commit.

Of the 137 scripts that showed bugs in the fourth release, 130 passed on `8920712d`. Five show known issues, and the setup of `outsider_undoes_purge` is now refused.
`retention_memory` measured 1.6 against its limit of 1.5. Run alone, it measured 1.3, as it did on `853ba681`.
