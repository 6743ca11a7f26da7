# Recoding made a file with reordered tensors unreadable

**Found by** two models, as independent testers.

**How it showed.** Three versions of 8,000 tensors of 160 bytes were uploaded, the second in another order. Once the third was recoded, every download of it broke off after a minute, while
`fsck` said 0 lost. Its purged base stayed on the hosts, since no compaction ended in time. With tensors of 16 KiB, a cold read of 48 MiB took 68 s. A file that joined 60 ranks took 8 s in place of 0.3.

**Cause.** The reader took segments in the new file's order, and remembered one chunk and one block of the intermediate. So nearly every segment rebuilt a megabyte, for each of whose own segments a chunk was decoded.
If a step's chunks did not fit into memory, each waited for the hosts by itself. The bases' tables came one after another. Nothing asked what a patch would cost to read before it was stored.

**Fix.**
- The reader sorts segments by their place in the base, and decodes each chunk or block once for all that want it (`pack/reader.go`).
- A scattered patch is read in sweeps of many blocks, whose memory is reserved with the step's (`pack/sweeps.go`). Downloads, compactions and `fsck --deep` all do so.
- Chunks that do not fit are loaded a window at a time (`bundleread/ahead.go`), and tables side by side.
- `Coder.Lean`, through which every new patch goes, counts that reader's work with the least memory. Above three times the bundle it passes over the intermediate, or else leaves the bundle plain.

## Patches that the sixth release stored

That release recoded each file, and the same cluster was then started with the fix. `hf download` was cold, from hosts that answer in 20 ms. Each file then passed `fsck --deep`, and its purged base left the hosts.

| Tensors | Orders | Gateway's memory | Download | Hosts sent |
|---|---|---|---|---|
| 8,000 of 160 bytes | A, B, A | 1 GiB | 1.0 s, where the release failed | 1.4 times the file |
| 3,072 of 16 KiB | A, B | 1 GiB | 2.9 s | 4.6 |
| 768 of 64 KiB | A, B, A | 1 GiB | 12.4 s | 25 |
| the same | | 8 GiB | 2.4 s | 2.4 |

**Left.** Such old patches are not rewritten, and a node with little memory passes over the base once for each pair of sweeps. The coder still takes segments in the file's order, through its window of eight slabs.

## Cost

- A large file whose small tensors are shuffled or dealt to ranks is stored whole once. If every version has a new order, every version is.
- In eight alternating runs on a busy machine, `BenchmarkBundle` rebuilt an ordinary patch at 1,244 to 1,537 MB/s before, and at 1,196 to 1,450 after. A profile gives the new sorting and bookkeeping about 1%.
- A step has 32 reads of its carriers under way, where it had 8.

**A wrong guess.** I first reckoned that each turn in a plan repeats one block of an intermediate. The property test found tied weights, for which it repeats two.

## Tests

`TestWhateverTheLayoutsReadingAPatchTakesWorkInProportion` counts decoded bytes, for shuffled, reversed, resharded, merged, tied and tiny tensors at both levels.
Also `TestAVersionLeansOnlyOnWhatIsCheapToRead`, `TestExpectedChunksAreLoadedSideBySideWithinTheirRoom` and `TestTheTablesOfAllBasesAreAskedForTogether`.
