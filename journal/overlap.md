# Overlapping the pull with the push

## The problem

At full size servers took 3.7 s from the commit to the last switch, where their limit is 0.8. That was a quarter of a step, and would have been half once the push was quicker.
For the 9 s before the commit they did nothing, while bundle after bundle lay checked in [the feed](the-feed.md). Even a perfect pull needs 0.8 s, so we built the overlap before tuning it.

## Options

| Question | Built | Not built |
|---|---|---|
| When a piece may go | When its bundle is stored | When its file is recorded: a rank's files end together, so nearly nothing would overlap. When it reaches the gateway: unchecked, and not yet in the feed |
| Who tells followers | The gateway that stored it tells the others, in batches of 20 ms | Rows in the catalog would add 2,200 commands to a step. One gateway for each branch would be one more machine to wait for |
| How peers share pieces | One swarm for each attempt, with a part for each 32 MiB of each base. It grows as notices come | A swarm for each batch needs one order of notices. Fetching a set again and again drops its sources, and asks the tracker twice each time |
| How the commit confirms them | The follower joins the stretches' hashes, and compares the SHA-256 with the listing. If a state does not join, it applies the whole plan | Trusting only the hub's word would lose the overlap whenever a gateway had missed a notice |
| Undoing an abandoned attempt | Nothing is undone. The spare remembers its spoiled ranges, and the next patch reads those from the live file | Copying them back costs a pass before anybody knows that it is needed |

A follower has one of three places for early pieces:

| Follower | Before the commit | After it |
|---|---|---|
| On tmpfs | Patches and hashes its spare | Joins the hashes |
| On a disk | Writes and hashes a nameless file, so each version is still written once | Joins the hashes, and syncs |
| With one copy in memory | [Decodes and hashes in a buffer](following-in-memory.md#before-the-commit) | Writes the changed bytes, and joins the hashes |
| With no room for a spare | Only fetches | Applies and hashes |

The last two may patch their only copy, so a wrong piece would cost them plain bytes. They therefore take only what the commit's preview confirms by bundle hash.

## Measured

`bench scale --size 800MB --files 4 --ranks 2 --servers 4 --steps 3`, once, on four cores of a busy machine, with servers 20 to 80 ms away. The last server switched
0.26, 0.30 and 0.27 s after the commit, and none fetched a piece after it. The limit for a pull that starts at the commit was 0.53 s. The same layout did not run without `--early`.
On separate machines, with 7 GB for each server, the pull took 0.2 s.

The farthest server had its listing 0.13 s after the news, and then waited 0.10 s for its last look at the hub. That look now begins with the news. We did not time that by itself.

Four followers of one site, on a disk, took 80 MB in 20 files. One of them was kept from hearing of the push. Seconds from the news, on a machine with a load of 140:

| Push | Three that heard | The one that did not |
|---|---|---|
| With `--early`, four steps | 0.25 to 0.52 | 0.94 to 1.26 |
| Without, one step | 0.74 to 0.80 | 0.74 |

So a server that misses the overlap is slower than it would be without it. Its peers hold no pieces under the commit's name, so it waits for them in vain, and then asks the hub for all.

## Shapes

One follower on tmpfs with no added delay, once each, beside its hub on four cores of a machine with a load of 120. Seconds from the push's end to the switch:

| Version | Without `--early` | With it | Why |
|---|---|---|---|
| One file of 300 MB | 0.31 | 0.03 | |
| The same in 60,000 tensors | 0.50 | 0.25 | One piece still came after the commit, probably that with the unchanged header |
| 2,000 files of 300 kB | 2.9 | 2.9 | Files under 1 MiB get no early pieces. The listing and plans take 1.0 to 1.3 s, and the folder's switch 0.7 to 0.9 |
| 2,000 files of 150 kB | 6.6 | 5.2 | **Files under 256 KiB are pulled whole:** 301 MB, where the trainer sent 4.7 |

We fixed neither of the last two.

## A late or silent gateway

A server's time followed its one gateway. Spreading every server's pieces over all gateways would make each gateway read every record, so only late requests move.
They go to another address of the hub's name, which later requests then prefer, or again through a load balancer. A follower knows of a balancer once two gateways have named themselves in answers.
Without that rule a lone, busy gateway would get every request twice. This has unit tests, and was not timed.

## What went wrong

- A piece could be given up after the hub failed, while a peer's copy of it was being applied. The pull would then have hashed that range while it was still being written. We found it by reading, before any test.
  Giving up now waits for the block that is under way.
- The hashes are those of the spare. If another file had become the draft, they would have vouched for bytes that it does not have. The join checks that, and a test plants the case.

## Not done

- A follower whose gateway freezes hears of the next commit up to 15 s late.
- Peers could serve early pieces under the commit's name too.
- Frozen tensors between early pieces are hashed only after the commit.
- The storms do not push with `--early`.
