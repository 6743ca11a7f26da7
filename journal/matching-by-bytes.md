# Matching by bytes

## The problem

A step moved as a patch only if its file had one of seven endings, and its tensors kept their names or their offsets. A model that tested the product with
really trained files found that the same step sent 0.9 MB as safetensors, and 24 MB in nine other layouts. Nothing told the user.

There were two matchers. Pushes, pulls and the hub's background work went by tensor names, and else tried eight shifts. Arriving bundles were searched by their
chunk tables, which often found what the client had missed.

## Options

These were weighed by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| More endings, and a parser for each format | Orbax and Zarr have no endings. It does nothing for fused or renamed tensors |
| The search by tables alone, everywhere | It needs three leads, so about 200 kB, to find a tensor, and its edges are a chunk out. After `hf upload` of fused experts of 128 kB it stores 7.5 MB, where the exact plan takes 0.2 |
| Match each block while it is read | It needs no sample, but a pull needs its plan before any byte, so there would be two matchers again |
| **One search, with an index as fine as the files allow** | |

## What was built

`likeness.Matcher` plans a file in up to four stages, and stops as soon as it can.

1. Compare 16 to 128 probes of 256 bytes with the same offsets of the likeliest base. The usual step ends here, after one sample of each side. Paths only say which base to try first.
2. Index the bases, once for a push, and search where probes have failed. If no other shift turns up, keep the offsets. So a state, whose moments resemble nothing, costs 16 short searches.
3. Walk the file. Go on with the last shift while it holds, find its end by bisection, and search there.
4. Index what is left over of the bases more finely, and walk the gaps again. That finds the small tensors.

The index has a lead every half square root of its bytes, which weighs reading the leads against searching between two of them for each tensor: 2.6 kB for 28 MB, and 187 kB, or 750,000 leads, for 140 GB.
On the hub, bases of over 64 MiB are indexed by their tables, and one file may read 1,024 pages in 15 s. The search's work is linear in the file's size, and an index has at most 80 MB.

A file whose probes look random is called compressed, and is not searched. A push still reads a safetensors header, but only for the dtypes.
A file that resembles nothing in the last push is compared with the files of the Hugging Face cache that the hub says its user may read.

## Results

A mixture of 16 experts with 14 million weights, trained for 30 steps on this manual's text. The two versions are one AdamW step at 3e-6 apart, in bf16, and each library wrote its own files
(transformers 5.27, torch 2.16). One cluster on one machine, one run each. Every pull equalled its source. MB for the second step:

| Layout | Size | `granary push` sent | Pulled | Sent over safetensors | Pulled after `hf upload` |
|---|---|---|---|---|---|
| safetensors | 28.9 | 0.198 | 0.178 | 1 | 0.165 |
| `.pth.tar` | 29.0 | 0.202 | 0.183 | 1.02 | |
| `torch.save` before zip | 28.9 | 0.204 | 0.186 | 1.03 | 0.175 |
| Experts fused | 28.9 | 0.208 | 0.188 | 1.05 | 0.175 |
| A new prefix | 28.9 | 0.215 | 0.197 | 1.09 | |
| `torch.save` with a growing list | 29.0 | 0.215 | 0.197 | 1.09 | |
| Flax | 28.9 | 0.222 | 0.204 | 1.12 | |
| `.npz` | 28.9 | 0.224 | 0.206 | 1.13 | 0.194 |
| From 4 shards to 7 | 28.9 | 0.244 | 0.198 | 1.23 | |
| `torch.distributed.checkpoint`, one rank, a new folder | 29.3 | 0.252 | 0.233 | 1.27 | |
| Orbax, no compression | 28.9 | 0.305 | 0.220 | **1.54** | 0.206 |
| Zarr, no compression | 29.0 | 0.849 | 0.639 | **4.3** | 0.662 |
| Orbax, default; the push says why | 22.6 | 22.4 | 22.3 | | |
| PEFT's fp32 adapter, one step at 1e-4 | 1.8 | 1.12 | 1.11 | | |
| An fp32 state with Adam's moments, five steps at 1e-5 | 173.6 | 99.7 | 99.6 | | |

Orbax and Zarr miss the goal of 1.3 here, by costs for each file. Orbax has 50 kB of metadata, which is about half of its excess before base64.
Zarr's 220 arrays each have a file of metadata, and each file is announced, listed and asked for on its own, which weighs as much as the patch of a 128 kB array.

The same with experts of 1.2 MB, 247 MB in all, after only two steps of training, so that more weights move:

| Layout | `granary push` sent | Pulled | Pulled after `hf upload` |
|---|---|---|---|
| safetensors | 4.91 | 4.74 | 4.57 |
| Experts fused | 4.89 | 4.72 | **90.5** |
| Resharded | 4.91 | 4.73 | |
| Orbax, no compression | 4.96 | 4.73 | **10.7** |
| Zarr, no compression | 6.28 | **6.43** | |

The two misses after `hf upload` took 14 s each on overloaded cores. The hub's search probably reached its limit of reads or time, which was not checked.

## Wrong guesses

- **That names were the only obstacle.** With the matcher in place, Zarr still sent 14 MB: a third of its chunks have no NUL in their first 512 bytes, so they passed for text and went inside the commit.
  And a pull patched no file under 256 KiB.
- **That the adapter and `torch.distributed.checkpoint` had no match.** They had one, but a patch above 0.55 of its data was thrown away. The hub then made the same patch itself. With the limit at 0.8,
  the state sends 99.7 MB in place of 127.9, and the adapter 1.12 in place of 1.72. A patch still has to resemble its base in a quarter of its bytes.
- **That a file which resembles nothing is cheap.** A second folder of 600 recordings of 80 kB cost the push 5.3 s of CPU, where release 7 took 0.4. A small file's search is now bounded by its size,
  and ever more small files are left out while none gets a plan.
- Three tests kept files plain by giving them another name. They now use branches, or a token that cannot read the base.

## Left

- A transposed or interleaved tensor resembles nothing.
- After `hf upload`, a large file with hundreds of moved tensors can exhaust the hub's reads, and the rest of it is pulled whole. `granary push` is not affected.
  For 150 reordered tensors of 1.2 MB that made a pull 68 MB, where matching by name took 1.9. So the hub now tries safetensors headers before it walks. Fused tensors and other formats still have the limit.
- After `hf upload`, these small tensors are not stored as patches on arrival if they have moved (Orbax: 24.4 MB), and files under 256 KiB never are.
- The CPU time of the usual step was not measured. It reads 16 to 128 probes of each side where it read 16, and no longer parses the bases' headers.
- Whole bytes are not sent by byte planes. The gateway would have to decode them and compress them again, or store 1.0 of their size in place of 0.86, and gateways are what binds a first version.
