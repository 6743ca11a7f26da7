# A second level of patches

Pushed steps now form [chains](chains.md), and only the versions that end one follow the rule below.

## The problem

With one level, every version leans on the run's plain base, and its patch grows as training moves on: from 0.006 of its size to 0.055 in 60 small steps.
So 64 steps took 0.067 on the hosts, against a goal of 0.06, or 0.03 with two levels.

## What a step leans on

Only the chosen option was built. The other figures are by arithmetic from real patches' sizes.

| Option | Stored | Verdict |
|---|---|---|
| One level | 0.051 at best | |
| Chains of up to eight patches, kept as they came | 0.023 | A read decodes up to eight times. Blocks and bundles are cut elsewhere in each version, so every level widens it |
| **Groups: the first version leans on the base, and the others on that *intermediate*** | 0.028 | One more decoding |

A group ends once a patch has cost more than the group's mean version. That needs no trial coding, and is within 2% of the best fixed length. Real groups grew from three to eight versions.
Every cold read fetches the intermediate, so one above 0.1 serves only while the patches on it cost under half as much, and one above a third never does. So dense training keeps one level. Below 0.1 it starts no new base either, unless the old one is worn out.

## What keeps an intermediate

A reference on its row would make every rule about carriers recursive. Instead the index names the intermediate's pack and place, and the new row takes on all its carriers.
To cleanup that place is then part of a base, and leaves by the same stages. In random histories the longest stay of a deleted chunk was 26 days, against the promised 32.

The row takes on even the base's chunks that it never reads. Otherwise a patch made half a grace after those were forsaken would start the clock again, which on paper gave 31.5 days.
Naming a place caused two bugs. A purge missed the patch that an intermediate had before it was replaced, so its row now lists its former places.
And uploading a lost intermediate again mended only itself. Readers now fall back on that upload, and cleanup makes its dependants plain.

## Results

SmolLM2-135M was really trained with AdamW. Each row is one run on a calm local cluster with 30 hosts. Shares are of three times the raw size.
After the first and the third, 20 hosts and two stagers were wiped, and every version that was kept read back with `hf download`.

| Series | Stored | Sent |
|---|---|---|
| Ten whole versions, five steps apart, by `hf upload` | 0.114 | 0.114 |
| 64 steps of three layers, 21 MB each, by `granary push` | 0.0304 | 0.0292 |
| The same under `retain --last 3`, with a cleanup pass after each | 0.0309 | 0.0298 |

With no spare host, sent does not exceed stored. So on a rough fleet the excess is probably spares for late shards, whose budget is 30%. Dense training was not run again.

| A step of twelve layers | safetensors | `torch.save` | `.distcp` | bf16 GGUF |
|---|---|---|---|---|
| Stored | 0.0181 | 0.0182 | 0.0190 | 0.0182 |
| Pulled | 0.0169 | 0.0170 | 0.0179 | 0.0170 |

When one user pushed all four to one hub, the later repositories were taken for forks, and every `.bin` and `.distcp` version took 0.09 to 0.11. That wins over three versions, and may lose over many. The cause was not found.

## What it costs

These are CPU seconds for a GB in package `pack`, the best of nine on a loaded machine. A group of seven costs 13% more than one level.

| One level | On the previous version, kept as it came | Later in a group | A group's first | Rebuilding: one level; two |
|---|---|---|---|---|
| 2.65 | 1.90 | 2.97 | 4.22 | 0.79; 1.30 |

We expected cold reads to fetch a tenth more. A pull fetched a third more, since each short read needed a block of the intermediate that its neighbour did too.
Reads now share their ends, in `bundleread/ends.go`. The table has the hosts' bytes over the file's size, in single runs.

| | Plain | One level | Two, at first | Two, sharing ends |
|---|---|---|---|---|
| `hf download` | 0.88-0.92 | 1.04-1.06 | 1.20 | 1.10-1.13 |
| `granary pull` | 0.92-0.95 | 1.13-1.17 | 1.53 | 1.25-1.33 |

A pull met its goal of 1.25 times a plain one only once [the ends of stripes were spared](reading-patched-bundles.md#rebuilding).

## Left as it is

- **Uncompressed frames.** Compressing takes 1.85 s for a GB. The table fixes each frame's length, so every push would pay that, and every cold read again.
- **A pack is freed a grace later than a plain bundle.** A backup that has the patched row needs the pack, and backups are kept for a grace.
- **A lost pack keeps a purged base while its hosts may return.** That base is the last means of rebuilding a committed file. Purging that file too lets go of it.
