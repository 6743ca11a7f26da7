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

## Two streams, not sixteen

By itself, one stream costs 0.68 s/GB and two interleaved cost 0.39, so each file takes only 15% longer. The prototype's 16 lanes cost 0.28, but each file takes
six times as long. "Only while there are more files than cores" would never apply to 16 followers that share 16 cores, so pairs are always used.

With a fixed wait of 2 ms for a partner, only about a third of the bytes were paired, since making a block takes about as long. The wait now grows with the
number of open streams, which paired a little over half on the loaded machine.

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

## What is left

- New pages and freeing old ones are a quarter of the time on tmpfs. Reading the old file for its CRC could be folded into reading it as the base.
- In a swarm of 16, a step of 24 MB cost each server 0.16 s, so about 0.1 s does not depend on the size. It shakes hands anew with up to 12 peers.
- The first server to announce has no peers yet, and takes every piece from the hub. Sixteen servers took 54 pieces for a patch of 16.
- Pushed blocks take at most a sixteenth of a gateway's heap, so those of the largest steps need many gateways. Other patches are coded when first asked for.
  One user can now have three quarters of the cores for that, up from one quarter.
