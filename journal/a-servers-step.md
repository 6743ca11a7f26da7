# A server's step

## The problem

A step with 2% of the weights changed is a patch of 0.009 of its size. Yet with the new coder a server still spent 5.2 to 6.3 CPU s/GB on it,
3.1 times the floor that `bench step` measured in the same run. A profile put 24% in SHA-256 (of the new file, and again of the one that it replaced),
13% in cutting and BLAKE3 of the patched bytes, and 12% in reading. From the code, about 13 round trips lay between the news of a commit and the first patch.

All figures here are CPU seconds for a follower with a local folder on tmpfs, with 16 files of 256 to 512 MB together. The machine had two to seven
times as many running threads as cores, so they show directions, and no elapsed time from it is worth giving.

## Who plans

Each server read the new headers through the hub, matched tensors, and fetched samples: five or six round trips, and the same work on every server.
Now it names what it holds, and the hub plans once. That request goes out beside the one for recipes. The listing and three other lookups also go out
together, and small files are fetched beside the patch. A proxy's log shows **four** round trips: lookups; recipes and plans; the tracker; the first piece.

The hub would have had to read the header of every old file that a server names, perhaps from slow hosts. So a server sends a hash of each file's layout,
and the hub reads old headers only if none equals the new file's.

A first rule called bytes unchanged if a held file used the same bundle. A run that goes back would then get no patch, since one frozen tensor makes
every later version use the first one's bundles. The rule now compares chunks.

## How a peer's patch is checked

| Option | Verdict |
|---|---|
| Apply it, cut the result, and compare with the part's hash | The old way: 0.7 s/GB. Nothing is passed on before it is applied, and a liar looks like an altered base |
| A hash of each piece in the plan | The hub must code or read the whole patch before it answers |
| Only the file's SHA-256 | A lie is passed on, and nobody knows whose it was |
| **The hub signs each piece** | One signature for 4 to 16 MiB of data. Fetching no longer waits for applying |

Pieces can therefore wait for their turn, and each block is read, decoded, hashed and written once. An altered base shows in the file's SHA-256.
Only then is the file cut, and its wrong parts are fetched. That exposed a flaw: a server that had finished and wanted more had no sources, and took
everything from the hub. It now waits for the tracker's next answer.

## What each change gains

The first row compares two runs of `bench step`. In the others, followers with and without one change ran side by side for four steps.

| Change | Without | With |
|---|---|---|
| All of them | 5.2 to 6.3 | 2.4 to 2.7, or 2.0 times the floor. A run under the profiler gave 2.8 to 3.7 |
| A file that this process has hashed is checked again by size, time and CRC-32 | 2.9 to 3.6 | 2.2 to 2.8 |
| Two SHA-256 streams at once | 2.6 to 3.1 | 2.2 to 2.8 |
| Hashing in a goroutine of its own, so that one file can use two cores | 2.2 to 2.7 | 2.2 to 2.8 |
| All of them, with 5% of the tensors replaced | 3.3 to 3.5 | 2.1 to 2.9 |

On ext4, which has large pages in its cache, the same follower took 1.8 to 2.5 beside 2.5 to 2.8 on tmpfs.

Trusting size and time alone would save the CRC's read too, about 8%. But a write through a memory map on tmpfs changes neither, and the file is about to be deleted.

## Two streams or sixteen

| CPU s/GB | One stream | Two | Sixteen lanes |
|---|---|---|---|
| Zen 5 (the lanes are the prototype's) | 0.68 | 0.39 | 0.28 |
| An EPYC without AVX-512, quiet | 0.63 | 0.33 | |
| Ice Lake, busy | 1.2 | 1.0 | 0.38 |

Lanes make each file about six times slower, and "only while there are more files than cores" would never apply to 16 followers that share 16 cores.
So we first used only pairs, and a block waited 2 to 16 ms for a partner. That paired a little over half of the bytes.

Now blocks are queued, and there are fewer workers than streams, so lanes fill with no timer. The cores that count are those that the process uses, plus
those that are idle. In a profile of three followers on three cores of Ice Lake, 93% of SHA-256's samples were in the sixteen lanes. On the EPYC, 89% were in pairs.

## Not kept: overwriting a retired version's files

| CPU s/GB | Write a new file, and free one | Overwrite |
|---|---|---|
| tmpfs | 0.72 to 0.82 | 0.27 |
| ext4 | 0.36 to 0.38 | 0.11 |

It would win, but it is not safe. A write lease and a link count of one show that nothing on this machine has a file open. They do not show a bind mount of
the single file into a container, or a reader on another NFS client, and those would see another version's bytes under the old name. A local folder would also
take twice its room between steps.

## Serving the trainer's blocks

A gateway read both versions, and coded again what it had just been sent. Now it keeps each accepted body in memory, and passes it to one other gateway
that the rest can ask. If such blocks cover most of a file and the server holds their bases, the plan is the trainer's, and only the gaps are coded.
In the test of two steps through two gateways, nothing is. A server that missed a step, or a restart, falls back on coding.

Every gateway that planned a step fetched all of its bodies, and those displaced the ones that it kept for the others. So more gateways gave no more room.
A plan now needs only the bodies' heads, and borrowed bodies have a quarter of the room to themselves. No step large enough to fill it was run.

## Between steps

Real steps are minutes apart, so whatever needs no patch now happens in the pause, from half a second after the switch:

- The old files get a second name before the switch, and are hashed and freed after it. Folding their CRC into reading them as bases would have missed a write that came later.
- On tmpfs, the follower copies the live files into nameless *spares*, and maps them. The next step patches and hashes those where they lie. A disk gets none, as it would write each version twice.

| One pass on tmpfs, Ice Lake | CPU s/GB |
|---|---|
| Read; write a new file; overwrite; free | 0.21; 0.53; 0.31; 0.10 to 0.16 |
| Change one byte in 100 through a mapping that is ready | 0.10 |

So spares that had only pages, and no copy, would still have left a read in the step.

These are single runs of `bench step` on the quiet EPYC, of 1 GB to 16 servers. CPU counts the pause too, and the floor was 0.9 to 1.0.
The decoder and the swarm also got faster between the first two rows, so that gain is not the spares' alone.

| | Pull | With no pause | CPU s/GB |
|---|---|---|---|
| Before, from [a step, end to end](a-step-end-to-end.md) | 3.5 s | | 3.2 |
| Spares in small pages (a pause of 3 s, under a profiler) | 1.52 to 1.56 s | 1.86 to 1.95 s | 3.0 to 3.5, and 4.1 for the first step |
| Spares in huge pages (a pause of 2 s) | 1.19 to 1.42 s | 1.20 to 1.41 s | 1.9 to 2.3 |
| The same as the machine's first run (3 s, under a profiler) | 1.28 to 1.53 s | | 3.8 to 5.1 |

We had guessed that moving the work would leave 1.7 s/GB. But a third of the samples were under the kernel's spinlocks, with sixteen cores getting and freeing small pages at once.
`MADV_COLLAPSE` gives huge pages on any tmpfs, and cut a spare's whole life from 1.3 to 0.7 s/GB on one core. It has a cost: on a virtual machine that hands free memory
back to its host, getting them took 2.2 s/GB in place of 0.3. That probably explains the last row too. We kept them, since that cost falls in the pause.

A program that truncated a draft while it was being patched would kill the follower with SIGBUS. Nothing wrong would be published.

## Other shapes

| Pull, in single runs | |
|---|---|
| 4 GB to one server with 16 cores and no link, in small pages | 0.41 to 0.51 s |
| 30 GB to one server on ext4, where `cp --reflink=never` and `sync` took 34.7 and 37.9 s | 29.6, 30.6 and 34.0 s. The fastest went back a step, by a patch of the same size |
| fp8 | 1.42 to 1.48 s |
| One file of 1 GB, in small pages | 1.75 s, since it has no partner for SHA-256 |
| 2,000 files of 0.5 MB | 8.0 to 8.3 s: plans 2.0, pieces 3.4, the switch 1.7 |

Those small files used to get no patches at all, and nor did any file after the 512th. Plans are now asked for in batches, and the hub sends 0.027 of their size.

## Previews and waypoints

A *preview* follows the news of a commit on the same request. It has the listing, the recipes and the trainer's plans, so the first piece is asked for two round trips
sooner. The follower begins on that, and looks the revision up again meanwhile. If the answer differs it starts afresh, before a loader has seen anything.

Lanes that were shared between files were seldom full, since pieces arrive in any order: 44% of SHA-256's samples were in pairs and single streams. A piece now carries
the trainer's *waypoints*, which are the hash's state at every 64 KiB and add 5% to a patch of 2%. So one block fills the lanes just after it is decoded, also in a
checkpoint of one file. Each lane must end where the next was said to begin, or else the block is hashed again serially.

| Change, in single runs on a busy Zen 5 | Without | With |
|---|---|---|
| Waypoints: CPU s/GB up to the switch, for two servers and 512 MB, after the first step | 0.78 to 0.96 | 0.72 to 0.74 |
| The same: SHA-256 of one stream, in GB/s | 1.3 | 3.0 to 3.9 |
| One preview for all followers with a token: the gateways' CPU s in `bench throng --followers 2500 --size 8MB` | 46 | 38 |
| Not kept: loading each block once in the sixteen lanes, whose strides share a set of the cache, in GB/s | 3.3 to 3.9 | 3.8 to 4.1, which is within the noise |

Two more were not timed by themselves. Spares are copied, and old files rechecked, through mappings. And a gateway parses a pushed body once: with 600 small files,
doing so for each plan and piece was 28% of its samples.

On the quiet EPYC, which has no AVX-512, `bench step --fleets calm --steps 3` ran three times in turn with `97238ef4`. These are the runs' medians, and for CPU their means.
The push got faster by other changes.

| 1 GB to 16 servers | Step | Pull | A server's CPU s/GB |
|---|---|---|---|
| `97238ef4` | 2.67, 3.38, 3.89 s | 1.49, 1.50, 1.70 s | 2.3, 3.2, 3.2 |
| With the changes above | 2.41, 2.54, 2.77 s | 1.34, 1.43, 1.50 s | 2.2, 2.3, 2.4 |

The rival took 4.09 s and the floor was about 1.0, so **both goals are missed**. We had expected a pull of 1 s there.

`bench step --size 32MB --files 4 --steps 120 --pause 0` ran there once, and was stopped for lack of time after 80 of the rough steps. The median and p95 were 0.53 and 0.60 s
when calm, and 0.49 and 0.63 s when rough, so rough over calm was 1.05. The slowest step took 0.69 s. Steps so small are mostly round trips.

## What is left

- The slowest server had its plans 0.02 to 0.06 s after the news, and usually its last piece by 0.3 to 0.6 s. The last look at the hub and the switch took 0.06 s.
  The rest is sixteen servers spending 1.2 to 1.4 CPU s each on sixteen cores. Alone on a core, decoding takes 0.35 and SHA-256 0.33. We guess that those cores are eight
  with two threads each, but took no profile there. On Zen 5, hashing and decoding were the only large items before the switch, and the scheduler came next.
- The other 0.8 to 1.4 s/GB falls between steps. On Zen 5 most of it is the kernel clearing the spares' new pages, which the floor takes to be overwritten.
- Patching during the push would hide most of the pull. It was not built, since nothing uncommitted may reach a server. Sending sealed patches early would hide only the link.
- Garbage collection's workers had about 1% of the samples even with small files, so `GOGC` was left alone.
- A small file costs a server about 3 ms, with no one cause: the switch is a fifth, and patching a sixth. Each is a request and a signature of its own.
  Small files, one large file and steps with no pause were not timed again on a quiet machine.
