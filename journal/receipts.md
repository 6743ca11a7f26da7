# The gateway's side of a pushed step

## Problem

At full size a step is 2,100 patched bundles in 40 files, within 2 s. The leader was 73% busy, bundles waited for the gateways' memory, and the commit came 0.8 to 3.7 s after the last bundle.
Reading the code and counting calls on one machine gave four causes.

| Cause | Cost |
|---|---|
| Each bundle asked `FindFiles` for its base, and `GetBundles` for its keeper | `FindFiles` judges every bundle of the file, so the work grew with the square of a file's length |
| Each bundle reserved the largest answer to `FindFiles`, and never gave it back | 14 MB, and 5 MB more for copies and parsing, for a body of 0.65 MB. One user had room for 16 bundles on a gateway |
| A bundle that had waited 0.7 s timed the leader by up to 16 reads, and had two goroutines that watched its stager | Half of all calls in a backlog. After 1.5 s the gateway rebuilt it, even if its stager was only busy |
| A file's SHA-256 went from stager to stager, and the trainer posted ever longer starts to begin that early | A round trip for each bundle, and the new tables read back out of the packs |

## Choices

**A base is a cached `GetFile`.** The quick path only ever leans on the target's own repository, and the token's check has shown that the user may read that. So the lookup is the one that downloads use, and it
stays valid until some right is withdrawn. A cached `FindFiles` was the first idea. But its answer depends on the user and on the health of bundles, and "not found" is a success that would stay cached.
It remains for forks, for bundles of many small files, and before the gateway rebuilds. The guess that every pack's command empties the caches was wrong: `FindFiles` was simply not cached.

Keepers come from one `GetBundles` for 256 bundles. A term that starts its bundle needs no chunk table, so a step reads none.

**Receipts.** A stager had already hashed each 64 KiB from the trainer's waypoints. It now joins those strides, and answers with two states, the bytes at the edges (64 KB on average) and the chunk table.

| Where receipts travel | Why, or why not |
|---|---|
| Through the client, under a MAC | Any gateway can take the manifest, but released trainers gain nothing, and each receipt crosses the slowest link twice |
| Fetched from the stagers when the manifest comes | Simplest, but 250 MB of a full step would move after the last bundle |
| **In the stager's answer, and fetched only if the manifest reaches another gateway** | Nothing moves at the end, and a load balancer costs one round |

A joined result counts only if it equals the client's claim, as a relayed one does. Otherwise two nodes hash each leg from the stored bytes.

**Lateness is a standstill.** A stager's probe says how many bytes it has rebuilt, and a gateway has one probe for each stager. A bundle is late once its stager has rebuilt and stored nothing for 1.5 s.
The stager's answers alone would not do: when 100 bundles arrive together, the first answer may take longer than that, and all would be rebuilt at once. The leader's delay comes from the heartbeat.
A bundle that came whole is late as before, since staging it plain is cheap.

The price: a bundle that is stuck while its stager works for others waits 30 s. A second holder is the cure for that.

**The commit** was about 25 hops in turn after the last bundle, and on real machines a hop takes 5 to 15 ms.

| Change | Hops saved |
|---|---|
| A patched file is prepared when it is recorded, and the leader says with the joined parts whether anything is left | One for each 128 bundles: 17 at full size |
| What is left is prepared in eight lanes. A preparation holds while exactly the same nodes are down | With a dead stager, every commit judged all bundles twice |
| Waiting ranks share a query that the leader holds until a command of their step has changed its answer | Two polls of 20 ms |
| The roll call is passed on and answered without reading the step first, and the head is a cached read | Four |

Waking held queries after every command would cost the leader a core with 21 runs. So commands and queries name a topic.

A rank that has a base says so in its preupload, and the gateway then loads no chunk tables for it. For other clients one preupload loads them for all.

With the waste gone, a window of 256 bundles can turn to the gateway at once, as for a fork. Each would take its memory in three steps, and all could wait for each other. So rebuilding takes turns.

**Left as it is.** Each bundle's token check still waits for a confirmation, which is 15 calls a GB. Sharing them on a beat of 50 ms would add half of that to the last bundle.
And a commit is still refused, and tops up first, if a host of any base is down at that moment. Only counted copies of live bases can end that.

## Measured

One machine, four shared cores, 1.5 GB in 24 bundles and 8 files from 4 ranks, the third step, one run each. Trust the counts.

| | `2b018913` | With these |
|---|---|---|
| Catalog calls | 700 | 304 |
| Of those, from the lateness timer and the relay | 341 | 3 |
| `FindFiles`, `GetFile` and `KnownFiles` | 33 | 10 |
| A manifest's check; its SHA-256, ms | 32; 32 | 11; 0.3 |
| Request memory of a waiting bundle of 0.65 MB, by the code | 19 MB | 0.7 MB |

With 128 ranks of one small file each, four steps, and the other changes of the same day:

| | `2b018913` | With these |
|---|---|---|
| Catalog calls for a rank | 20 | 15 |
| Gateways' CPU for a rank, ms | 14 to 16 | 10 to 11 |
| Control nodes' CPU for a rank, all three, ms | 23 to 28 | 28 to 31 |
| From the last stored bundle to the last rank's exit, s | 0.34 to 0.62 | 0.24 to 0.43 |

The held query at first asked Raft who leads after every command. Without that, three steps gave 22 to 25 ms on control nodes and 0.14 to 0.17 s, but the machine was calmer too.

With its stagers, a rank then cost the hub about 45 ms, and 60 before. The goal is 10, though these figures include what the nodes use at rest. The leader's profile is flat. Three of its commands remain: its files, its part and its answer to the roll call.
