# Generating trained weights

## Problem

Every benchmark so far changed a checkpoint by replacing whole tensors. Chunk dedup is very good at that, so for four rounds the figures were good,
while ten really trained versions of SmolLM2-135M shared no chunk at all. The benchmark had to make what training makes, at any size, from a seed.

## Options

| Option | Verdict |
|---|---|
| Train a real model in each run | Minutes of processor time for 270 MB, and no way to 140 GB. Kept as the reference, in `bench/finetune` |
| Flip the low bit of a random share of the weights | Not built. Real changes fall mostly on small weights, whose rounding step is fine. A coder that uses the old exponent would gain nothing from it here, and be judged wrongly |
| Add an independent random step to fp32 weights, and round to bf16 | Right between neighbours, and **wrong against an old version**: the weights stray with the square root of the steps, while under Adam they keep their direction. It would have flattered every stored patch, since those rest on an older base |
| The same, but a weight keeps its direction for 16 steps | **Chosen.** A version is a sum of a few straight legs, so any version can be made without those before it |

The first guess was the third row. It passed a test that compared only neighbours.

## Result

Patches over the raw size, generated and (in brackets) really trained:

| Change | Weights changed | Against the last version | Mean of nine against the first |
|---|---|---|---|
| `small-step` | 1.2% | 0.0053 (0.0051) | 0.0159 (0.0156) |
| `trained` | 5% | 0.0176 (0.017) | 0.038 (0.042) |
| `tuned` | 22% | 0.062 (0.061) | 0.094 (0.104) |
| `dense` | 72% | 0.195 (0.196) | 0.256 (0.272) |

So the generator still flatters a patch against an old version by up to a tenth. Read stored shares with that in mind.
