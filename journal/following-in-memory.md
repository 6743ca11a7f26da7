# Following in memory

## The problem

For a patch of 0.66 MB, a server wrote 270 MB and loaded all of it again. A pull had the changed weights in hand, and threw away which they were.
The goal was one copy and a tenth beside the model, nothing on disk, and a pause no longer than 1.5 times a scatter, with nothing handed over before its SHA-256 is right.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| How to fetch | A second follower; the pull with another kind of folder | The pull. It needed an interface for its drafts, and one for a draft that is the old version. Watching, chains, peers, reports and mending came with it |
| Where the copy lies | `/dev/shm`; a private tmpfs; `memfd` | `memfd`, opened again through `/proc/self/fd`. The first outlives SIGKILL, and the second needs the right to mount |
| How to find the changes | Keep the old version and compare; ask the decoder; compare each block with a copy taken just before | The last. The first takes two copies. The decoder would miss the parts that come plain, and the blocks that are coded alone |
| How to note them | A bit for each byte; lists | Lists of 16-bit offsets with the old bytes: 3% of the model for a step of 2%, where bits take 12.5%. The old bytes also undo a failed pull, which would otherwise leave no base and cost a whole download |
| Files whose tensors move | Move them in place; make the file anew | Anew, and compare by name. The update stays sparse, and that file is there twice for the step |
| Whole tensors | Copy them into the update; lend the copy's own pages | Copied up to a 32nd of the model, so that a slow process holds nothing up, and lent beyond that |
| A process that sits on a loan | Wait; make a second file | Wait a second, and then make one if there is room |
| Which scatter | For 2.7 million of 135 million, on four threads: `put_` 18 ms, indexing 26 to 31, `scatter_` 35, `index_copy_` 44. A whole copy takes 31 | `put_`, which also takes strided tensors. torch forbids it in deterministic mode, so that uses `index_put_` |

A write to a reused file that goes round the log makes all of that file count as changed. So a new way of writing drafts can cost a pause, and not a wrong model.
When a name, shape or type changes, the update has every tensor, since the caller will probably build a new model. For the same reason a refusal fails a release only once the process gives the update up.

## Measured

`bench loop --hosts 30 --stagers 3 --servers 2 --steps 7`, on tmpfs and four cores of a busy machine: one for the trainer, one for the hub and its hosts, and one for each server.
The links are 1 Gb/s, with 40 ms for the servers. The way by files is `2b018913`, hub included. The delta's servers are told of each step at no cost. These are medians of one run each, and the worst step is in brackets.

| Seconds | Files | Sparse delta | Memory | Over files; over the delta |
|---|---|---|---|---|
| 32 MB | 1.11 (1.36) | 0.81 (1.02) | 0.57 (0.79) | 0.51; 0.70 |
| 270 MB | 5.70 (7.11) | 1.67 (2.02) | 2.68 (3.35) | 0.47; 1.61 |
| 270 MB: until the trainer has sent it | 5.03 | 0.98 | 1.82 | |
| 270 MB: the last server's pause | 0.096 | 0.086 | 0.063 | 0.73 of a scatter |

The goals are 0.4 and 1.0, on 32 cores, so this neither meets nor refutes them. Here each of the three parties hashes the whole model in turn on its one core, and the delta hashes nothing.
Of the 1.0 s by which 270 MB trail the delta, 0.84 s pass before the commit.

A follower spends 0.41 to 0.47 CPU s on a step of 270 MB. SHA-256 takes 0.12 of that, the copy before each block with its first read from memory 0.07, the comparison 0.04, decoding 0.06, and gathering the values 0.04.
Its peak is 2.2 copies at 32 MB, 1.22 at 270 MB and 1.15 at 700 MB, which is about 1.11 copies and 30 MB. The goal is 1.1. The update alone is 0.06, and the log and the sets of changes 0.05. For two steps after a first pull it has up to 110 MB more, of which 70 are the parts that any pull keeps for peers.

## Before the commit

With `early`, a follower only fetched, so all of its pass over the model came after the commit. Patching its one copy at once would keep the live version from every process until an abandoned attempt was undone.
So it rehearses: each block is decoded and hashed in a buffer, and only the differing bytes are kept, in the lists that later become the log. The commit costs a scatter and the joining of the hashes, and an abandoned attempt is just dropped.
An attempt that changes more than a 32nd of the bytes is only held from there on, as before.

`bench loop --ways early --hosts 30 --stagers 3 --gateways 1 --servers 2 --steps 7`, with 270 MB on four cores of a busy machine, once each. From the commit to the last model took 0.68 s (0.59-0.74) before, and 0.33 s (0.28-0.41) after.
With 800 MB and one server it took 0.41 s, and 1.02 s without `early`. A server with many cores has less to gain. The peak of memory stayed at 1.24 copies for 270 MB, and 1.16 for 800 MB.

## What failed, and wrong guesses

- **The heap grew to 235 MB beside 270.** Two steps' logs stayed reachable through the pull's files, and the first pull had raised the collector's goal. Giving the heap back after every step left 13 to 19 MB,
  but steps then seemed to take about 0.07 CPU s more, for the same pages. It is now collected after each step, and given back only after a large pull.
- **Huge pages** for the copy made no difference that showed in two pairs of profiles, and cost the first pull 0.8 CPU s. They were left out.
- The benchmark's first run had pauses of up to 3.5 s in all three ways. Two servers shared two cores, and torch's threads spin while they wait.
- An update that was applied while its `changes()` were still being read ended the loan under them. Reading the code found it before any release.

## Not done

- A peer that is still fetching the version before finds its parts overwritten, and takes them from the hub.
- vLLM was not run. `changes()` follows the reference of its `CheckpointWeightPatch`.
