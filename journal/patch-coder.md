# One coder for stored, pushed and pulled patches

## The problem

The coder that pulls used took 3 to 5 CPU s/GB each way, one weight at a time through FSE. Storing checkpoints as patches puts it on every push and every cold read,
beside floors of 1.2 to 2.4 s/GB for whole paths. The goal was 0.4 with AVX-512 and 0.8 with AVX2, up to 22% changed, within 1.1 times the old bytes.
A prototype, Sieve, had shown 0.2 to 0.4 for bf16 in whole groups of 64.

## Data and method

SmolLM2-135M was trained with AdamW on Python's documentation and source: one step at 1e-5 with a centred reward, five and a hundred steps at 1e-5, and twenty at 3e-4.
The last two keep three layers, and the fp32 files one. The fp8 files are the hundred-step pair, rounded to E4M3 with a scale for each tensor.

The machine (Zen 5) had a load of 60 to 250 on 32 cores, and plain benchmarks swung by half. So a time is the sum of each 1 MiB block's best of six passes.
Even that swung by a tenth or more between runs, and no run was on an idle machine. `go test -bench Code ./internal/format/patch` times generated weights.

## Result

| | Step | 5 steps | 100 steps | Dense | fp32 | First moment | Second | fp8 |
|---|---|---|---|---|---|---|---|---|
| Elements changed | 1.25% | 5.3% | 24% | 73% | all | all | all | 2.9% |
| Old coder, 4 MiB | .00535 | .0183 | .0673 | .200 | .459 | .836 | .722 | |
| New, 1 MiB | .00564 | .0192 | .0686 | .202 | .400 | .840 | .728 | .0231 |
| A sample of 768 bytes says | .001 | .006 | .048 | .167 | .389 | .859 | .741 | .010 |
| AVX-512, s/GB to encode/decode | .33/.27 | .40/.37 | **.51**/.40 | .79/.63 | 1.0/.65 | 1.0/.47 | | .52/.42 |
| AVX2 | .61/.58 | .68/.65 | **.85/.85** | 1.3/1.0 | 1.6/1.3 | 1.4/.66 | | 1.2/1.1 |
| Go | 2.0/1.8 | 2.1/2.0 | 2.7/2.3 | 3.3/2.6 | 2.1/1.7 | 1.2/.57 | | 2.2/2.1 |

The bytes meet the goal, and the bold times miss it. With the kinds left to a sample, every share was the same to five places.

## What each change gained

For 100 steps, to encode/decode:

| | AVX-512 | AVX2 |
|---|---|---|
| First version | .93/.61 | 1.13/.86 |
| Counting classes and splitting signs in AVX2, and the scalar sort from both ends | .68/.40 | .98/.74 |
| Our own Huffman encoder | .47/.36 | .76/.68 |
| Skipping absent symbols, and ending the sample early | lost in the noise | |

The second row's three changes were timed together. In profiles, counting fell from 13% of the time to 4%. fp32 went from 2.0/1.1 to 1.2/.72 with the new encoder and its own two loops.

## Choices

- **Streams' lengths come from the base.** The prototype sent them, and gave each of 16 streams room for every weight, so that a wrong length could do no harm.
  That is 36 MiB for a coder, and twice that for fp8. Counting first costs a pass, but leaves no number in a block that moves a pointer of the assembly, except one that is checked against its bitmap.
- **Separate passes, where the prototype fused them.** Only sorting and sifting then need AVX-512, and they serve every kind. The prototype's .37 for 100 steps suggests that fusing would win back up to .1.
- **fp32 is one move of four signed digits,** each sorted by exponent. The old coder took the low bytes' differences with no carry and no class, and needed 15% more.
- **huff0 still decodes,** so the stored bits are Zstandard's, and a second implementation reads everything that we write. Its encoder took .42 of .68 s/GB,
  a third of that in building tables for dozens of short streams.
- **Blocks of 1 MiB** cost 0.5 to 2.7% more than blocks of 4 MiB.
- **A block has no checksum of its base.** Every user checks the result against a hash anyway. Only a pull's sample cannot, so that request carries one.
- **Kinds are hints.** Leaving them all to the sample would have made plans simpler, but it looks at 64 KiB at a time, and a header knows better for small tensors.
- **Not built:** fixed Huffman tables for each density, which would save about .1 s/GB but cannot follow rows that never change; and bitmaps by `PEXT`, which ARM and plain Go lack.

## One pass, and eight classes

On an Ice Lake Xeon the coder cost nearly three times what it had on Zen 5, and was over half of the hub's floor for a step. A block with its codes, classes and
sorted codes takes 2.5 MiB, twice that processor's second cache, and each of six passes fetched it again. Sorting took three instructions of one port for each of 16 classes.
So two of the choices above were reversed, which changed the unreleased format:

- A block gives its streams' lengths, and is decoded in tiles of 3,840 elements. A wrong length is noticed after each tile, so one tile of spare bytes makes it harmless.
- The passes for 16 bits are fused with AVX-512.
- A class is two octaves. That halves the sorting and the Huffman tables.

These are generated weights, 24 MiB from memory, decoded in place. A time is the sum of each block's best of twelve, with the two coders in turn on a loaded machine.
The three changes were timed only together. fp8 and fp32 have no fused loop, so they show what the other two gain.

| | 1.2% | 2% | 5% | 22% | Dense | fp8 | fp32 |
|---|---|---|---|---|---|---|---|
| Share, before | .00534 | .00849 | .01837 | .0629 | .197 | .00192 | .405 |
| after | .00542 | .00850 | .01850 | .0650 | .203 | .00189 | .409 |
| s/GB to encode/decode, before | .81/.69 | .90/.71 | .86/.69 | .97/.75 | 1.94/1.26 | 1.47/1.13 | 2.63/1.82 |
| after | .45/.29 | .48/.28 | .47/.31 | .53/.37 | 1.18/.67 | .70/.52 | 1.61/1.04 |

With streams twice as long, more of them passed the 1,024 values up to which gaps are coded, and the first column was .00558. That limit is now 2,048.
The last three columns are from before that. What is left of encoding is mostly the wait for two streams from memory.

Finding each changed element by its rank in its class would skip the sorting. By a count of instructions it wins only below about 2% changed.

## Sorting with AVX2

On an EPYC without AVX-512, the scalar sort alone took 0.96 of the 1.39 s/GB of encoding. Decoding now counts each element's place among those of its class in 16 bytes,
and picks the codes by one shuffle for each class. Encoding clears the streams, and stores only the codes that are not zero. Timed as above with AVX-512 turned off,
and together with the tiles and the eight classes:

| | 2% | 5% | 22% | Dense | fp8 | fp32 |
|---|---|---|---|---|---|---|
| s/GB to encode/decode, before | 1.25/.95 | 1.20/.92 | 1.66/1.22 | 1.73/1.26 | 2.07/1.55 | 3.62/2.72 |
| after | .57/.50 | .57/.50 | .97/.70 | 1.25/.78 | .70/.71 | 2.99/1.56 |

## Decoding with AVX2 again

Decoding was still 30% of a stager's time without AVX-512. These are s/GB on a loaded Zen 5 with AVX-512 turned off: the sum of each block's best of 25, over 12 MiB.
The last three rows ran in turn. The first is from a run just before, in which the machine's load spoilt the second column.

| | 1.2% | 2% | 3.5% | 5% | 9% |
|---|---|---|---|---|---|
| Before | .272 | | .306 | .316 | .347 |
| A stream of gaps is written straight to its places, with no bitmap | .242 | .280 | .293 | .314 | .339 |
| **That, and one loop for classes, picking and adding** | .226 | .261 | .276 | .286 | .316 |
| In place of that loop: copy the base, and find each moved element by its rank, with `PDEP` | .190 | .242 | .307 | .325 | .418 |

By a count of instructions we expected the last row to win up to 9% changed. It wins only below 3%, by a sixth at most, and needs a second path for older processors.
So it was removed, by the commit "Keep only the fused loop for AVX2".
