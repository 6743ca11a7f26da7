# Caching stripes instead of whole bundles

The starting design cached whole bundles. Four needs did not fit it: a cache smaller than one bundle, a small
cold range that must not wait for 64 MB, checkpoints that are scraps of many bundles, and stuck clients that would
each pin 64 MB.

## Options

| Unit | For | Against |
|---|---|---|
| Whole bundle | one entry, one fetch | each of the four needs wants a special case |
| A few MiB of whole chunks | readers get whole frames | its ends fall inside stripes, so each fetch reads up to one stripe twice: 16% for 4 MiB. Lengths vary, and nothing can be found without the chunk table |
| **One stripe, 640 KiB** | exactly what ten shards rebuild; equal slots; a signed URL needs no table | a reader of frames copies the one that straddles two pages |

Only the last was built. The first two were judged on paper. A run of pages is still one request to each host, so
a whole bundle costs the hosts what it would have.

## Scraps

`bench chain`, 50 versions of 256 MB in 4 files, then one cold pull; shared machine, one run each.

| Each version changes | Requests | Host bytes over bytes needed | Cold pull |
|---|---|---|---|
| (the first version) | 4 | 1.00 | 1.0 s |
| 5% of the tensors | 82 | 1.14 | 1.3 s |
| scattered rows | 1,582 | 2.19 | 4.8 s |

The rows case is over the 1.5 that was wanted. Its ranges average 140 kB, and the dead chunks lie between them in
nearly every stripe. Pages of one 64 KiB block would bring it to about 1.45 on paper, but a block comes from
one particular host, or from ten if that one is slow, and no range would arrive with its neighbour. I left it
at first. [Frames](#frames) came later.

The time was the worse problem, as every range waited for the hosts in turn. Three ways to cut it:

- **Several ranges in one request.** The gateway serves this, but the client sends it only with
  `HF_XET_CLIENT_ENABLE_MULTIRANGE_FETCHING=true`.
- **Merging ranges across small gaps.** The gaps may be chunks of a file that the caller cannot read. Filling them
  with dummy chunks would poison any client that caches chunks by bundle and index. Not built.
- **Loading ahead.** A reconstruction, and a request for one range of a URL, start fills for the ranges to come. This
  was kept. The rows case then took 1.4 s against 0.6 s for its first version. That run had 100 hosts and a 1 GB cache
  where the table's had 40 and 500 MB, so compare the ratios: 4.8 became 2.2.

## Frames

A bundle of which a file uses only scraps is now cached one frame to a page. Everything else treats frames as it does stripes, so fills are
still shared and checked, and versions share the chunks that they have in common. Stripes with holes were the alternative: they keep `sendfile`, but
a frame that crosses two stripes is read twice, and each version has other holes.

One run each of `bench chain --change rows`, on the shared machine:

| | Host bytes over bytes needed |
|---|---|
| Stripes | 2.40 |
| Frames where they save a tenth | 2.04 to 2.21 |
| Frames where they save a twentieth; a host that is busy with our own reads is not called slow | 1.53 |

The middle row gave up on one short read in seven. A bundle's scraps all come from its ten data shards, so those hosts looked slow, and each
such read took ten blocks for every one. A host that really is slow still costs that: with 5% of them, two pulls took 1.95 and 2.49 against 2.6.

With the machine starved (load average 175), enough hosts seemed slow to give 3.3, which is worse than stripes. Going round a host that is less than a second
behind now has a budget of 30% of the blocks read. Frames are on the Go heap, and at first only an eighth of the cache's memory could hold them. A quiet warm crowd
then got 5.2 GB/s, against 8.2 from the first release. With the heap's spare room too, a GB costs the processor what it does from stripes, 1.4 to 1.5 s.

The floor is near 1.48. A range wastes one block on average, 64 KiB on 136 kB, and a block can only be authenticated whole.

## Memory and disk in one size

With a fixed share each and the same pages in both, a loop of 140 through 100 loses the whole memory share, and the goal
of 35% allows losing only 9%. Keeping each page in just one tier makes every disk hit a write. So the disk may take 95%
and memory has whatever it has not taken. A cache with room keeps both copies, and a full one leans on the
kernel's cache of its files, paying a copy and a CRC for each load.

## Wrong guesses

- I expected pushed bundles to stay cached. In a full 1 GB cache, pushes of 600 MB read 124 MB back from the hosts,
  because a burst left the 50 MB of memory before the disk had it. Counting a pushed bundle as owned until its
  handover did not help. Having `Add` wait up to 250 ms for the disk did: under 3 MB a push then left unsaved.
- Returning a slot's memory to the kernel takes about 0.3 ms, and I first did it under the cache's one lock.
