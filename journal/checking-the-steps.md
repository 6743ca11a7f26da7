# Checking the promises on steps, releases and buckets

## Problem

Patches, many ranks, releases and buckets came with clients in the storms, but nobody had shown that those clients' checks could fail. `make planted` had also
[missed three bugs](fault-harness.md#the-last-runs-of-version-5). This check was made by a model that wrote none of the product. It reused the harness, and wrote no second checker.

## What is promised, and what the storms check

| Promise | Before | Added |
|---|---|---|
| A patch's pack and bases survive the promised losses, and cleanup spares them | [Checked](checking-patched-bundles.md), also two deep | |
| Ranks make one commit with the whole step, and each prints its id | The ids. Only the steps that were left at the end were listed and downloaded | Each step is, at once |
| A push never makes two commits | Only if two ranks printed different ids | The history's length after each step |
| A release that is sent again moves the tag once, and `--back` returns to the right commit | Checked | |
| Followers announce only whole revisions, and never a prepared one | Checked | |
| No lookup finds the tag missing, and every gateway has it once it has moved | Nothing | Lookups on all gateways during and after each move |
| Of two releases at once, one fails | Nothing | A rival that saw the same tag follows each move |
| A batch is all or nothing, and listings are linearizable | Checked | |
| A download from a bucket gets the files that it listed | **Only the first file** | Every file, by a user who uploaded none |

The storms still do not check ranks that disagree, `--exec`, `--wait`, a bucket's reads by ranges, copies or change of visibility, patches in a bucket, or how long a hold lasts.

## What was wrong with the harness

- **It downloaded one file of each bucket.** A download skips files that it has had, by their git id, and a bucket's files have none. That is why it [missed a bug in holds](buckets.md#left-undone).
  We first followed the earlier guess, that an uploader can read what is not committed. Another reader alone caught nothing in six minutes. With the ids mended it took one storm.
- **An upload that was told its repository does not exist was not judged,** so a reused confirmation could end a run with no verdict. It now counts as a lookup, unless a deletion may explain it.
- **Visitors seldom met a hung cache disk.** With the bug, the push that begins a visit took 21 s, and the downloads after it did not hang, probably because the gateway had stepped aside by then.
  It was caught in the fifth ailment. In this ailment a visit now begins by downloading.
- **`make planted` did not fit a small machine.** Two clusters with every client had caught nothing after five minutes on four cores. Each bug now names the clients and faults that it needs.
  That shows that each check can fail, but not that the full mix finds the bug as soon; `-all-parts` does that. All bugs are built first, since a build beside three clusters took about five minutes.

Four bugs are new: the one in holds, a step without its last part, two releases that both succeed, and a preparation that moves the tag.

## Upgrades

By reading: `test/upgrade` goes node by node from `d8ac3a65` under two stock clients, in both orders of roles, and opens the data and restores the backups of all five releases.
No test recoded weights that a release had really stored, so one was added. It was run once on each release, and the suite keeps the fifth.
It passed on four, and ten more times on the fifth. **On the first release it failed four times of four.** That release's folders have no stamp, so after a restart their shards do not count until an inventory.
Recoding starts at once, takes the bundle for lost, and never comes back to it. That costs only space, and is left as a [known issue](../docs/known-issues.md#smaller-ones).

## Planted bugs

**40 of 41 were caught,** each with seed 1 and within 48 faults. That took several partial runs, and `make planted` has not passed as a whole.
Sixteen were last caught on `93aad6d1`, and the others on commits from `595be9df` on.

- **Missed: a manifest does not save chunks that were retired.** Its run was stopped after nine minutes. The pruners had 753 downloads end with no answer or a retryable error, against 35 that worked.
  So the bug probably struck, but no client got the wrong bytes that the test requires. Whether it should now name another promise is open.
- **A swap on one copy of its pack** was missed with only the drawn faults, and with only the trial that leaves no spare host. With ranks and bad memory it was caught after two faults, by the soak's test on that build. It now names those parts.
- The three that were missed last time were each caught within one fault.

## Storms

None broke a promise. All ran on a loaded machine, with their folders in memory. This is far less than a whole `make soak`, and has no heavy cluster and no failing disks.

| Product | Seed | Clients | Storms | Faults | Calls | Commits | Downloads |
|---|---|---|---|---|---|---|---|
| `93aad6d1` | 22001 | All | 3 | 57 | 36,870 | 3,392 | 3,753 |
| `93aad6d1` | 22002, with failure domains | All | 1 | 19 | 15,691 | 1,367 | 2,020 |
| `93aad6d1` | 22003 | All | 1 | 19 | 16,007 | 1,447 | 2,014 |
| Shortly before `4c0eb02e` | 21003 | Go clients, ranks, buckets, servers | 3 | 51 | 10,250 | 771 | 1,242 |
| The same | 21004, with a restore | The same | 3 | 48 | 3,350 | 256 | 548 |

The restore's counts leave out the calls that it took back. In run 22001, 154 versions were patched, 82 of them two deep, and 118 patched files were read back after the bad day.
