# Coding a stock client's bundles before staging

## The problem

Plain bundles [waited for their commit](patching-a-stock-push.md) in a quarter of staging. With staging of 6 times a push, ten trained versions took 0.49 of their size
and sent the hosts 0.57, against a goal of 0.14. Three plain copies also bound the push by the stagers' links. An arriving bundle has no name or offset, so its base must be found from its bytes.

## Finding the base

| Option | Outcome |
|---|---|
| Equal first eight bytes of chunks, in both tables | Counted, and not built: see the table below. It fails for dense training, fp16 and fp32 |
| Store a sketch of each bundle's sign bits | Not built. It needs a new stored format, and a read of all old data |
| **Look for the high bits of the old table's leads at every offset of a short window** | It needs no boundary to survive, and no byte of the base. The same leads estimate the patch's size |

SmolLM2-135M was really trained with AdamW, and cut into bundles of 64 MiB.

| Version | Equal leads in a bundle | Bytes given the right base | Estimated patch |
|---|---|---|---|
| bf16, 5% changed | 91 to 169 | all | 0.006 |
| bf16, 80% changed | 0 or 1 | all | 0.16 to 0.24 |
| fp16, 33% changed | 1 | all | 0.055 |
| fp32 master weights | 1 | all | 0.34 |
| Either moment | 1 | no base found, as wanted | 1 |

The estimate is low: such patches take about 0.017 at 5%, and 0.45 for fp32. Of 100 generated files of 260 KiB, all were found at 5% changed and 95 at 72%.

The first guess was that a search costs 2 ns an offset. Against an index of 140 GB it waits for memory. On a loaded machine, `BenchmarkMatch` took 449 ms for a bundle of unrelated bf16.
A filter with no branch took a related bundle from 78 to 30 ms, and did nothing for that one. Giving up false hits sooner and keeping more decoded chunks took it to 147 ms.
Unrelated fp32 took 320 ms, because its keys have only about 22 bits. Two bits for each key and longer skips came after those figures, and were not timed.

## The rest

- Staging starts at once unless the first 2 MiB promise a patch, and is called off if the rest does. So new bytes still stream to the stagers.
- The keeper first coded on one core as the bytes arrived. It now holds the bundle in memory and codes on all cores. The two were not timed side by side.
- Each bundle gets a pack of its own, since the stock client sends few at a time and waits for each. That is as many shards as a plain push makes.
- A bundle is patched if that saves a sixth, and in the background if a quarter of its sample is worth it. So fp32 weights between two moments qualify.
- The leader's holds are deleted. "Code a stock client's bundles before staging them" is the commit that removes them. Whatever stays plain is recoded in the background,
  every five minutes, with ten tries. That finds the steps within one commit, and a fork if a gateway still remembers its source.

Ten versions of 256 MB, with staging of 6 times that, took 0.115 and sent the hosts 0.145. That is one run, on 40 rough hosts and a loaded machine.
One push of 256 MB with 5% changed moved 2.2 times its stored size in all, against 7.1 for new bytes. Gateways and stagers took 3.2 s of CPU, against 4.1.

## When the base is not at hand

The first version made a push wait while its base was read from the hosts or topped up, which broke the rule that no upload waits on a host.
The gateway now asks the keeper first. If anything would have to come from a host, the bundle is staged plain, and its placement tries the patch before it writes shards.
So the hosts still get only the patch. In one run of 256 MB, such a push moved 5.8 times its stored size against 2.3, and gateways and stagers took 4.9 s of CPU against 2.0.

Three kinds of upload went without a good patch. These are shares of their size that the hosts were sent, in single runs of the tests in `test/e2e`.

| Upload | Cause | Before | After |
|---|---|---|---|
| Scattered edited rows | Their chunks are too short for a search. They are now matched by their first bytes and their boundaries | 0.022 | 0.0015 |
| A fork into a repository with other weights | Sources were tried only for an empty repository | 0.86 | 0.17 |
| The second step of a `.bin` fork of safetensors | The first patch cost over 0.1, so it could be no intermediate, and every step paid as much again | 0.155 | 0.028 |

Patching edited rows had a side effect. With 15 of 40 hosts down, the patch had its bases topped up, which staged them again. A placement now tries a patch only while 30 hosts can take shards.

## What is still missed

A trained push takes 1.14 times as long as in the fifth release, and 1.30 times with nothing cached. Neither was profiled. The quietest of the three pairs gave 1.08 and 1.12.

Overload costs bytes. With the hub and 100 rough hosts on one core, a storm beside them and no pause between pushes, ten versions of 128 MB took 0.24 and sent the hosts 0.98.
That figure did not come again, but [three causes](#what-overload-costs) were found.

## Where the bytes and the time go

Ten trained versions of 1 GB went to 100 rough hosts in three runs, with a second cluster on other cores. The hosts kept 0.115, and were sent 0.136, 0.135 and 0.126.
No bundle was left plain: 135 or 136 of 144 were patched as they came, and the rest before their placement. Of the rest, 1 to 6 had failed a first try, probably [because a host had restarted](#what-overload-costs).
Beside 4,820 shards that were placed, 169 to 223 were late, dropped or failed. So the excess is spares and top-ups.

These are milliseconds for each bundle of a trained push of 1 GB, from `granary_patching_seconds_total`. The fifth release answers about 20 ms after a bundle's last byte.
The stock client begins with two bundles at a time, so it feels the difference. No CPU profile was taken.

| Build, three runs each | Sending it to the keeper | Coding | From its last byte to the answer |
|---|---|---|---|
| Before | 44, 79, 114 | 69, 78, 198 | 151, 196, 536 |
| **Large writes to the keeper** | 31, 36, 63 | 66, 76, 117 | 131, 149, 255 |
| Also spans of 4 MiB in place of 8 (`9f905d74`). Not kept, since the gain is within the noise | 31, 34, 40 | 63, 63, 68 | 128, 136, 136 |

The search takes 6 ms, asking the leader and the keeper 7, and recording the pack 16.

The last two builds had one more change, which was not kept either (`b6583e75`): a version waited for the previous one's patch, so as not to keep that one plain by leaning on it.
But pushes with no pause then never caught up. In `TestBitsThatFlipInTheCoderCostOnlyBytes`, lengthened to 100 versions, only two were coded as they came.

The last build ran in turn with the fifth release:

| `hf upload` | Trial | Fifth release | Ratio of the medians |
|---|---|---|---|
| Trained | 2.48, 2.37, 2.33 s | 3.26, 2.05, 2.41 s | 0.98 |
| With nothing cached | 2.61, 2.34, 2.49 s | 3.00, 2.28, 2.39 s | 1.04 |

The release's runs vary far more than the goal's 5%, so this settles nothing.
64 versions of 32 MB with 1.2% changed and no pause took 0.031 and sent 100 rough hosts 0.032. Under `retain --last 3` both were 0.031. Each is one run.
Cleanup passes ran beside those steps. With a pass after each, only 7 to 16 steps ended in 150 s.

## What overload costs

    taskset -c 0 bin/bench step --client hf --link 0 --servers 0 --no-rival --change trained --fleets rough --size 128MB --files 4 --pause 0s --metrics granary_bundles_,granary_shard

Every failed first try that was logged had one reason: a base was whole when the keeper was asked, and lacked a shard once the bundle was coded.
A host restarts every 1.5 s on that fleet. That failure is right, since no client may wait for a top-up, and the placement tries again.

**The placement topped a base up only once.** If another host went down meanwhile, it gave the patch up without an error, and wrote the plain shards.
It now tops up again, at most six times. These are single runs of ten versions on a shared machine, so the loads are not equal.

| Hosts | Top-ups | Cores | Bundles of 18 left plain | Kept | Sent |
|---|---|---|---|---|---|
| 100 | One | One, beside two busy loops | 3 | 0.238 | 0.343 |
| 100 | **Up to six** | The same | 0. Four needed more than one top-up | 0.116 | 0.238 |
| 100 | One | Two | 0 | 0.116 | 0.146 |
| 40 | One | Three | 1 | 0.156 | 0.190 |
| 40 | One | Two, with pauses of 1 s | 0 | 0.116 | 0.140 |
| 40 | **Up to six** | Two | 0. None needed a second | 0.116 | 0.132 |
| 40 | **Up to six** | One | 0 | 0.116 | 0.161 |

Two causes remain.

- A patch is acknowledged only on a base with all 30 shards, so each push replaces those on hosts that are down, however briefly. With 8 other hosts paused
  during each of three pushes of 24 MiB, they sent 0.19, 0.23 and 0.27 of a version, where the patches take about 0.02. Spares for late shards come on top.
- A version that still waits for its patch can become the next one's base, and then stays plain. With nothing cached and hosts of 150 kB/s, three pushes in a row
  sent 0.90 of one version. The leader could rewrite the second plan through the first, with `Plan.Through`, so that both lean on the old base and neither waits.
  That was not built. Every version would be staged plain until that base is read, and all would be placed plain if it never is.
