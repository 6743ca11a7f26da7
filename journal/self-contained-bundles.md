# A pushed bundle leans on one bundle of the previous version

**Problem.** Training moves about half of the chunks' boundaries in each step, and bundles were filled greedily. So a bundle's ends lay in the neighbours of its
predecessor, whose packs, tables and bases are on other stagers. A review counted 6 to 11 reads of other stagers for each bundle, several of them in turn.
It also ties each bundle to up to three stagers, so one slow stager delays three times its share.

## Options

| Option | Result |
|---|---|
| Inherit the previous version's chunk cuts | Not built. A follower that has applied a patch finds a part's chunks by cutting its own file again, so it could not serve any peer. That includes released followers. A later `hf upload` would also share no chunk with the run, and the hub could not find its base |
| Chunks of a fixed length | The same |
| End each bundle at the chunk boundary nearest to its predecessor's | Greedy bundles are full, so half of them would overflow, and the drift would grow along the file |
| Fixed slots alone | The drift stays under one chunk, but half of the boundaries still need a neighbour |
| **Fixed slots, and no base for what sticks out** | Chosen |

Slots are 128 KiB shorter than a bundle, in first versions too. The client finds where the previous version's bundle ended by cutting 900 kB of the base again, so it keeps no state
and `--base` works. The hub needed no change: a stored plan is the sent plan composed with the previous one, so it too names one intermediate and one base.

One file of 540 MB, 2% changed in each of nine steps, six stagers:

| | Before | After |
|---|---|---|
| Carriers of a bundle in the last step | 3 to 5, mostly 4 | 3: its pack, its intermediate and its base |
| Bytes that the trainer sends for a step | 5.19 to 5.21 MB | 5.28 to 5.43 MB, **3% more** |
| Stored on the hosts after ten steps, over the raw size, two seeds | 0.094, 0.093 | 0.093, 0.094 |

`bench step` showed no fall in the bytes between nodes at this size (0.22 and 0.17 of the size before, 0.19 and 0.20 after): those are mostly packs and shards. The gain is in round trips.

**What it costs elsewhere.** A base from `hf upload` or from the seventh release has greedy bundles, which drift from the slots by about 80 kB each. Until the next new base,
a bundle at the end of a file of 5 GB then has 6 MB on a second base, where it had about 0.2 MB.

## The window

A rank had at most 32 patched bundles under way, and at full size was 78% idle. It now has up to 256, or 512 MiB of patches. The test of that found a second limit:
only 32 files could wait for their bundles, so files of 32 MB to a few hundred had the old window still.

## Cutting beside the reading

One goroutine read a file and cut it. On an EPYC without AVX-512 the search takes 0.55 to 0.65 s/GB, so that goroutine was slower than SHA-256, which is the limit.
A boundary depends only on the 64 bytes before it, so each stretch is now searched by itself, and the cuts are chosen among the marks afterwards.

`go test ./internal/client/xetupload -bench Step`, two files of 1 GiB, three runs each in turn:

| MB/s for each file | SHA-256 alone | Before | After |
|---|---|---|---|
| Eight cores | 1,560 | 1,178 to 1,258 | 1,324 to 1,355 |
| Two cores, which bind | | 479 to 494 | 451 to 475 |

So it gains 6% where cores are free, and costs 4% where they are not, since the search no longer skips the first 8 KiB of a chunk. I had expected 30%, from a run on a busier machine that
reached 890 MB/s. Keeping 16 blocks in memory in place of 5, with no other change, gave 890 to 990 MB/s there, against 600 to 890.

## A question for real machines

On machines that lose 20 to 50% of their CPU to other tenants, ranks took up to 8.7 s to read 7 GB while most of their cores were idle. Does a longer queue before SHA-256 mend that?
One machine cannot show it, since its scheduler moves a thread off a busy core, and a guest's cannot. Six machines of eight cores ran the benchmark above with each length in turn.

It does not. With 8, 32 and 96 blocks, a file went at 1,340 to 1,450, 1,310 to 1,420 and 1,220 to 1,250 MB/s on the two undisturbed machines, and at 440, 430 and 460 MB/s
on one that lost half of its CPU. Reading further ahead was slower still. The queue stays at 8, and such a rank is simply a slow machine.

## Mapping the files

A quarter of a rank's CPU is the kernel's copying of both versions. Does mapping them shorten its part of a step? Twelve machines of eight cores pushed two files of 1 GiB from tmpfs, seven times each way in turn.
A rough build could map either version, queue 96 blocks, and give each file's SHA-256 a thread of its own in place of a pair on one.

| Means of the twelve | Seconds | CPU s/GB |
|---|---|---|
| SHA-256 of one file alone | 0.69 | |
| As it is | 1.06 | 2.73 |
| A thread for each SHA-256 | 1.04 | 3.02 |
| Both versions mapped, and a long queue | 1.03 | 2.56 |
| All of that | 0.91 | 2.76 |

No change gains by itself, and together they gain 14%. We left it. A mapped file can change under the coder or end in SIGBUS, and network file systems, where trainers save, often serve mappings slowly.
I had expected a long queue with no copies to mend the machines that lose CPU to other tenants. One that lost 42% took 1.89 s as it is and 1.67 s mapped, which is about what it lost. So such a rank is held to its own limit.
[It was built later](reading-in-place.md).
