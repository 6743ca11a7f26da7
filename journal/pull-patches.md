# Patches for weights whose every chunk changed

After a full fine-tune no chunk is the same, so a server fetched 0.84 of the size. The goal was 0.2 after 100 steps.

## The weights

`bench/finetune` trained DistilBERT (134 MB as bf16) and DistilGPT2 (164 MB) on this project's documents: fp32 master weights, AdamW at a
constant 2e-5, and 256 tokens a step. Each was trained once. No large model was measured. Its weights are often smaller than these, which makes a patch
larger at the same rate.

## The code

Shares of the size, for DistilBERT in blocks of 4 MiB. CPU is seconds to encode a GB at 100 steps, on a busy machine.

| Difference | Streams | Coder | 10 steps | 100 | 1,000 | DistilGPT2, 100 | CPU |
|---|---|---|---|---|---|---|---|
| XOR | two byte planes | zstd, fastest | 0.224 | 0.372 | 0.559 | 0.270 | 3.8 |
| XOR | two byte planes | Huffman | 0.243 | 0.349 | 0.456 | 0.299 | 3.0 |
| XOR | two byte planes | FSE | 0.178 | 0.291 | 0.414 | 0.237 | 4.2 |
| Signed | two byte planes | zstd, fastest | 0.200 | 0.315 | 0.531 | 0.239 | 3.7 |
| Signed | two byte planes | Huffman | 0.225 | 0.321 | 0.428 | 0.274 | 3.0 |
| Signed | two byte planes | FSE | 0.154 | 0.256 | 0.376 | 0.208 | 4.3 |
| Signed | one for each old exponent | Huffman | 0.127 | 0.216 | 0.334 | 0.174 | 2.6 |
| **Signed** | **one for each old exponent** | **FSE** | 0.114 | 0.213 | 0.333 | 0.167 | 3.4 |

XOR pays for every carry. The old exponent says how many representable values a given move spans, and the receiver knows it already.
Huffman is faster but spends at least a bit on each weight, which matters most where few have changed. Decoding takes 3.2 s for each GB.

**DistilBERT misses the goal at 2e-5.** At 1e-5 it takes 0.162. Little is left to gain from the coder: the entropy of its matrices' differences, given the exponent,
is 0.211. Adding the old sign gives 0.211, and each row's scale 0.208. Predicting from the row above helps only the embeddings, and the best of these for each tensor
gives 0.198 before any tables. That gain is particular to one kind of tensor, so it was not built.

Patches also serve scattered edits. With a row rewritten in every 4 MB of a generated GB, a server received 2.04 MB for 1.95 MB of rows, where chunks took 19.9 MB.

## What a patch covers, and what checks it

| Option | Why not, or cost |
|---|---|
| Blocks of their own, with a list of their hashes from the hub | The hub must make all of a file's patch before it can give the list. Resuming and falling back need a map between blocks and parts |
| **One part of the recipe, checked by the hash of the result** | The decoder sees unchecked input, so it is fuzzed. A server must hold the base to pass a patch on |

So nothing is made before it is asked for, and gateways of different releases need not agree on a patch's bytes. A resumed pull finds patched parts as it finds any others.

A wrong result may be the fault of a peer or of an altered base. The server then asks the hub for the same patch. If that works, the peer is blamed. If not, the part is fetched plain.

Patches are a set of their own for peers. Its id covers the revision, the bases and every request, and it names the bases as files that a peer's caller must be able to read.

## Who matches tensors

The server does, and its request lists the ranges to compare. The hub would have had to parse and cache the headers of every file of both versions.
The price is two small requests for each new file's header, and that callers can ask for endless different patches. So the work is rationed.

With 8 cores, one user who kept 128 different requests open used 1.6 cores and 67 MB of reserved memory. Another user's patches took a median of 49 ms, against 46 ms before. That was one run, and pushes were not timed.

## Whether a patch pays

Each server asks the hub for a sample of each changed file, and peers cannot share that.

| Sample | Bytes for a file of unrelated weights | For 2,500 servers and 16 files |
|---|---|---|
| 64 KiB, judged by the length of its patch (until `852b4c2`) | about 55 kB | 2.2 GB, which is eleven copies of a 5% change to 4 GB |
| **512 bytes, judged by the bit lengths of its differences** | about 1 kB | 40 MB |

The coder's tables outweigh so small a sample, hence the estimate. On generated floats it is within 0.07 of the real share wherever that is under 0.6, and errs low,
so a patch of 0.54 may be taken. Both sample the same 16 places. The trained checkpoints, whose shares are 0.33 at most, were not pulled again.

## Not built

Gateways keep patches only in memory, in a 32nd of the heap. With peers the hub is asked for each about once. A cache on disk would help fleets without peers, and would have to be emptied on a purge.
