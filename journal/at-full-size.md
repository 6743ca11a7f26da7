# A 140 GB checkpoint and ten minutes of ingest on the rough fleet

No push over 256 MB had run on the rough fleet. At full size nothing was lost and no command failed, but
several rules that hedge against one slow node fired on every request once links or cores were full.

## Method

Small EPYC virtual machines, whose network runs through a tunnel on their own cores. Speeds differ by up to 2 x between machines,
and also over time: a gateway took in 300 MB/s in the first half hour and 150 MB/s later, when round trips to it under load
were 100 to 600 ms. We did not find out why; the other machines had doubled in number by then. **So the pushes below cannot be compared by their seconds.**

The hub was set up by [operations](../docs/operations.md), without systemd: 5 control nodes, 13 stagers (2 cores, 21.5 GB each), 4 gateways
(8 cores, 11.7 GB of cache each) behind one HAProxy, and 600 hosts on 49 one-core machines. `bench slow` kept 5% slow, and a loop on each machine killed and
restarted a host, one every 1.5 s in all. Lost hosts were declared so under a short `--host-lost-after`, which then went back to an hour. Repair had 243 kB/s.

One stock client (2.9.0, 8 cores) read 140 files of 1 GB through `bench generate --mount --seed 17`. Each push was one commit.

## Pushes

| | Code | Conditions | Seconds | Upload | SHA-256 | Commit |
|---|---|---|---|---|---|---|
| 1 | `9540311` | All new; no host lost yet | 639 | 531 | 107 | 0.4 |
| 2 | `9540311` | 5% changed; 12 hosts lost, 1,057 of 2,100 bundles short of shards | 178 | 76 | 101 | 0.3 |
| 3 | `3f24e1c` | 5% changed; nothing cached anywhere, the client included | 355 | 77 | 278 | 0.3 |
| 4 | `3f24e1c` | 5% changed; 12 more lost; slower links; two gateways killed in turn, the second holding the manifest | 705 | 75 | 630 | 0.4 |
| 5 | `735adf9` | 5% changed; slower links; gateways just restarted | 541 | 75 | 466 | 0.4 |

A changed push sent 6.1 GB for 7.0 GB changed. Push 3 read 119 GB from the hosts, 0.99 of the stored size. After push 2, with every cache
dropped, 49 machines read all 140 GB back in 369 s, and every SHA-256 was right. That cost the hosts 1.4 times the stored size,
since the saturated gateways passed each other over 670 times.

## What broke

| Seen | Cause | Now | Measured again |
|---|---|---|---|
| Push 2 swept 15,600 stray pieces for 1,254 missing shards | A top-up asked another stager every 150 ms, so each shard went to about 12 of 13 | Spares wait for a first copy, and there are two at most (`43ce460`) | 6,153 strays in push 4 |
| Stagers read from hosts what they kept themselves | They called themselves over TLS, and when busy seemed silent | They read their own disk (`3f24e1c`) | No: after push 3 the kept copies had holes |
| A quarter of push 4's check went round its keepers | One late read hid a keeper, and a scan that asked just then planned a whole bundle without it | Scans wait for one probe (`408e976`) | 17% in push 5 |
| One gateway hashed alone for three minutes | It took all the files of one that failed | They are dealt round (`7329b50`) | Only in part: see below |
| After that, one gateway was home to no file | Homes never moved | Files move from the busiest to the idlest (`735adf9`) | All four hashed in push 5 |
| 17 and 38 files started again in pushes 4 and 5, and one gateway ended with 53 | One late probe, among thousands on a full link, gave a file up | Another file's probe counts too (`4b346a8`) | **Not at this size** |
| Ingest: gateways sent about seven times what they received | Every stager that was asked for room got the bytes, and under load more were asked every 100 ms | Only the first three (`362c266`) | See below |

## Release

`granary pull --include 'model-0000[1-4]-*'` takes 4 GB. The last server is timed from a common start.
Of the 205 machines, 72 had one core and 71 had two, capped at 100 MB/s. The other 62 were the uncapped machines of the hosts and stagers,
since no more could be had. The 121 are the one-core ones and the hosts'. Gateways were not capped. Each server's files were then
hashed by `sha256sum`, and all matched the generator's.

| | Servers | Median, s | Last, s | The hub sent |
|---|---|---|---|---|
| All new | 1 | | 62.4 | 3.45 GB |
| | 72 | 83 | 110 | 3.5 GB |
| | 121 | 74 | 106 | 3.6 GB |
| | 205 | 58 | 90 | 4.6 GB |
| The tracker's gateway and a tenth killed at 35 s | 121 | 76 | 103 | 3.7 GB |
| | 205 | 57 | 81 | 3.6 GB |
| 5% changed | 1 | | 11.6 | 0.14 GB |
| | 205 | 15 | 21 | 0.40 GB |
| A gateway and a tenth killed at 6 s | 121 | 16 | 22 | 0.43 GB |
| **Three** gateways and a tenth killed at 6 to 8 s; a smaller change | 205 | 13 | 22 | 0.19 GB to the survivors |

In the last three rows up to 16 servers started late, because our own check of the run before was still going. *Last* is there
the longest that any took; from the common start it was 40, 33 and 34 s. Three gateways died by mistake: they still tracked older swarms.

With all 205 following `main`, the last had push 5 in place **573 s after `hf upload` began**, 32 s after it returned. The hub sent them 0.42 GB.

## Ingest

A new hub: 45 stagers (5.6 GB) and 35 gateways (1.2 GB of cache) with two cores each, and 600 hosts of 2 GB on 100 machines. Control nodes had
`--gc-grace 2m --gc-every 20s --host-lost-after 60s --repair-bandwidth 300kB`, and 12 hosts were lost in the second minute. Each of 26 client machines had its own HAProxy and ran
`bench ingest --changed 1 --delete`, so every second push was 95% unchanged.

| Code | Uploaders | For | New bytes | Bundles staged | Staging used, at most |
|---|---|---|---|---|---|
| `4b346a8` | 63 of 2 GB | 150 s, then stopped | 3.1 TB/h, but no commit in the first 130 s | 44 to 149 | 216 GB |
| `4b346a8` | 29 of 1 GB | 130 s | 1.7 TB/h | 3 to 41 | 46 GB |
| `362c266` | 68 of 1 GB | 350 s | 2.95 TB/h, 584 commits | 6 to 102; 41, 37 and 31 by thirds | 40 GB |

The last two rows and the two minutes between them, in which every gateway was killed and upgraded, are one run of **ten minutes at 2.4 TB/h**.
**The goal of 4 TB/h is missed.** The gateways' machines were 80% busy, also checking 1.5 GB/s by SHA-256, and the stagers' 55%. Cleanup freed 307 GB, and the hosts
held 280 to 610 GB. Requests failed and were retried while gateways were killed, and nine times afterwards, when the clients' overloaded proxies timed their checks out.
`fsck` found nothing lost. Only two uploaders had read their last version back when the machines were given up.

## Wrong guesses

- We took the slow check of push 4 for read-ahead buffers that far reads had used up, as the message of `408e976` says. Round trips then showed that the gateways' links were full.
- We expected the top-ups' spares to explain why uploads waited 9 s for staging in push 2. They waited as long in push 4. Some 150 top-ups at once fill 26 cores either way.
- We saw that one probe could give a file up, and judged it too rare to mend. It then cost push 5 over three minutes.

## What is left

- Top-ups starve uploads on stagers with few cores. It did not lengthen these pushes, but would delay other users' small ones.
- If the manifest's gateway dies, every file is hashed again from its start. That cost push 4 five minutes.
- The client shows "validating 0%" for the whole check.
- While any host is slow, the leader logs that looking after the backups failed, about 34 times a minute, and lists every host each time.
