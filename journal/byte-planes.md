# Floats with no base are stored as byte planes

**The problem.** A first bf16 version took 0.865 of its size on every link and disk, because Xet's LZ4 hardly shrinks exponents. A patched version pulled cold took 1.0. The goal was 0.69, at no cost in time.

**The decision.** `granary push` writes [a frame scheme of our own](../docs/formats.md#byte-planes), and the hub stages, stores and serves it as it came. Stock downloads of such a version pay for that.

All figures are from four cores of a machine whose load was 100 to 160, so trust the sizes, and the CPU seconds to about a quarter. Nothing ran on separate machines or a slow link.

## The code

The patch format's section with no base needs each element's width and alignment, and chunks are cut at any byte. Rotating the whole chunk by one bit needs neither.
Its Huffman code was then the largest cost, and slower to read than LZ4, so every step that reads a base would have paid. Tiers of two bits take a few vector instructions for 32 bytes.
fp16 and fp8 still fell back to Huffman's code until the noisy bits of the exponent's byte were peeled off.

| Share of the size; CPU s/GB to write, to read | Xet's LZ4 | Planes, Huffman | Planes, tiers |
|---|---|---|---|
| bf16, SmolLM2-135M | 0.869; 3.94, 0.46 | 0.668; 2.12, 0.78 | **0.671; 0.70, 0.33** |
| fp32, all-MiniLM-L6-v2 | 0.931; 2.26, 0.34 | 0.819; 1.42, 0.57 | 0.820; 0.63, 0.35 |
| That cast to fp16 | 1.0; 0.64, 0.03 | 0.849; 2.08, 0.82 | 0.856; 1.05, 0.72 |
| SmolLM2 scaled and cast to fp8 | 1.0; 0.46, 0.03 | 0.832; 3.70, 1.58 | 0.842; 1.35, 0.67 |
| `torch.save` of a small GPT-2 and AdamW after 60 steps | 0.938; 2.27, 0.39 | 0.833; 1.42, 0.52 | 0.836; 0.70, 0.29 |
| Noise | 1.0; 0.47, 0.03 | 1.0; 0.67, 0.03 | 1.0; 0.57, 0.03 |
| Go source, which stays LZ4 | 0.497; 4.81, 0.66 | the same | the same |

fp16 and fp8 were stored uncompressed, so their bases now cost 0.7 s/GB to read, for 15% fewer bytes. Their pushes and steps were not timed against the old frames.
Processors without AVX2 use plain Go, which is tested and not timed.

## Stored, or only in transit

One gateway, three stagers and 30 hosts on tmpfs took SmolLM2's 269 MB. The three designs ran in turn, three times each, and these are the medians.
In transit only, the gateway turns planes back into LZ4, and codes them again for a pull. It is on the branch `tried/planes-only-in-transit`.

| | LZ4, as before | In transit only | **Stored** |
|---|---|---|---|
| Sent; stored; pulled | 0.865 each | 0.672; 0.865; 0.673 | 0.672 each |
| First push, s | 2.26 | 2.62 | 1.69 |
| Its CPU s/GB: client, gateway, stagers, hosts | 7.8, 3.5, 11.6, 5.4 | 4.4, 8.0, 11.9, 5.7 | 4.6, 2.6, 9.7, 4.4 |
| First pull, s; the gateway's CPU s/GB | 0.93; 2.8 | 0.98; 5.1 | 0.86; 2.2 |
| The first step on that base: stagers' CPU s/GB | 6.2 | 4.5 | 6.2 (3.8 to 7.0) |
| `hf download`: on the link; the gateway's CPU s/GB; s | 0.865; 0.37; 1.36 | 0.865; 0.48; 1.39 | **1.0; 1.3;** 1.46 |

An earlier three rounds against the binary from before had the first push level, at 1.70 s, and the hub's CPU level too. So the sure gains are the bytes and the client's CPU.

Storing takes 22% off the hosts' bytes, and steps show no cost beyond the noise. **Stock clients lose:** they get such a base uncompressed, as they already get every patched version,
and each request decodes it and cannot use `sendfile`. LZ4 for them would cost 4 s/GB, and its lengths are needed before the first byte. The page cache cannot keep the expanded form, since the table has no checksums for it.
A model that is meant for a crowd of stock clients is still cheapest by `hf upload`.

## Coding at a pull

A patched version is rebuilt uncompressed. A gateway codes each part for the first server that asks, and keeps it while there is room. A part that has been dropped goes as it is stored for a minute, so a scattered crowd cannot repeat the work.
A cold pull took 0.673 in place of 1.0. Two sets of three runs gave medians of 1.26 s against 1.26, and 1.79 (1.25 to 1.89) against 1.44, so it may be slower where cores are short and the link is not.
With 4 GiB, a gateway kept 85 MB, and a second pull straight afterwards took 0.86.

At first any gain of a sixteenth was taken. A stock upload then pulled at 0.673 too, but the gateway's CPU rose from 2.8 to 5.1 s/GB. A patched fp32 state pulled cold at 0.84, for 7.4 against 5.1.
Time was not to pay, so a part must now lose a quarter, and those two go as before.

Peers had a Huffman form of their own. They now send these frames, and code them from their files at 0.7 s/GB. Servers of release 7 cannot read them, so the two releases form separate swarms for whole parts.

## Training states

Five steps on, the state above was sent and pulled at 0.64, with or without planes, because it goes as patches. Its first version went from 0.933 to 0.838.
The hosts took 0.886 for the later state, either way, and we did not find out why. Bases that the hub rebuilds from patches, and files that it cuts itself, are not stored as planes.
