# Where and when SHA-256 is computed

This describes the check on gateways. [moving-the-hash.md](moving-the-hash.md) has the design that replaced it.

## The problem

A commit names a file by SHA-256, but a Xet upload proves only its chunks' BLAKE3 hashes. The two can disagree
with an honest client: if Python hashes a file and a trainer then rewrites it, the commit names bytes that were
never sent (`TestFileThatChangesDuringUploadIsRefused` does this with both clients). So the hub has to hash every
byte of a file of which it was sent 5%.

SHA-256 is serial. One core here does 1.4 GB/s with the SHA instructions, and the client needs 6.4 s for a
5%-changed 4 GB file. Hashing afterwards adds at least 2.9 s, or 1.45 times, against a goal of 1.35. No number of
gateways changes that.

## Where

| Place | For | Against |
|---|---|---|
| After the commit | The push does not wait | A committed file could have the wrong name, and others would dedup against it. Not allowed |
| In the commit | Sees every file once | The commit of one file is never retried, and has no heartbeat |
| **In the manifest** | The client waits for as long as events arrive, shows an error event's text, and retries if told to. A file record then always means "verified" | Nothing, as it turned out |

## Options

Each adds to the one before. `4fd7c0e` has the first two, and `6669768` added the rest. To measure them alike,
they were built from `e878a72` by switching off, in turn, `defaultFollowFrom`, the saving of trails, the other
gateways in `assign`, and `Expect`.

1. **Read back.** After the manifest, the gateway that got it reads each file and hashes it.
2. **Prefetch.** Load the previous version while the client is chunking.
3. **Homes.** Hash each file on the gateway that hashed its previous version.
4. **Saved states.** Keep SHA-256's state at up to about 128 points of each file, and skip a shared start.
5. **Follow.** Guess the new version from the bundles as they arrive, and hash the guess.

The tables give the median of three pushes with 5% of the tensors replaced (`go run ./bench stages --alone`, stock
client, 100 hosts at 50 ms and 12.5 MB/s). The machine was shared, with a load average of 60 to 170 on 32 cores, so
whole pushes are slow and noisy. The bytes are exact, and the SHA-256 stage is what to compare. Cold means that the
gateways' and the client's caches were emptied.

2 GB in 16 files, four gateways with four cores and 2 GiB of cache each:

| | Warm: stage | Hashed after the manifest | From hosts | Whole push | Cold: stage | From hosts | Whole push |
|---|---|---|---|---|---|---|---|
| Read back | 1.04 s | 1.12 GB | 0.19 GB | 3.12 s (2.89-3.22) | 2.24 s | 1.24 GB | 4.43 s (4.15-4.56) |
| Prefetch | 0.94 s | 1.12 GB | 0.11 GB | 3.04 s (2.96-3.67) | 1.46 s | 1.43 GB | 4.34 s (4.27-4.62) |
| Homes | 0.47 s | 1.12 GB | 0 | 2.67 s (2.24-2.99) | 0.44 s | 1.77 GB | 3.88 s (3.71-3.94) |
| Saved states | 0.36 s | 0.88 GB | 0 | 2.64 s (2.59-2.82) | 0.44 s | 1.76 GB | 3.72 s (3.64-4.48) |

One file of 4 GB, two gateways:

| | Warm: stage | Hashed after the manifest | Whole push | Cold: stage | From hosts | Whole push |
|---|---|---|---|---|---|---|
| Read back | 5.58 s | 4.00 GB | 18.4 s (11.9-19.2) | 8.55 s | 3.35 GB | 20.2 s (17.1-21.9) |
| Prefetch | | | | 3.17 s | 3.48 GB | 13.7 s (13.2-15.9) |
| Saved states | 3.58 s | 3.97 GB | 14.9 s (12.9-15.6) | | | |
| Follow | 0.80 s | 0.69 GB | 11.0 s (9.5-15.5) | 1.70 s | 3.54 GB | 16.3 s (12.2-17.4) |

The first and last rows ran side by side, and the middle two together at a quieter time. Saved states skipped
under 1% of that file, so their 3.58 s against 5.58 s is the machine's load and not a gain.

Prefetching bytes has since given way to [kept copies](previous-versions.md). All five were kept at first, because each covers a case that the others miss: prefetch the cold cache, homes the many
files, saved states an append or a late edit, and following the one large file.

**Answering before the check** would save exactly the stage. On a quiet machine that is 0.18 to 0.25 s of a 2.2 s
push of 4 GB in 16 files, 2.0 to 2.3 s of 4.3 s when cold, and 0.6 s of 6.8 s for one file.

## Following

The hub learns a file's layout only from the manifest, at the end. Before that it sees bundles of new chunks with
no file or offset. But a run of new chunks starts where an old chunk did, and the edit is nearly always more than
8 bytes in. So chunk tables now keep each chunk's first 8 bytes (0.01% more stored), and a match says where a run
goes. In an edit in place the run also ends on an old boundary, which tells whose bundle it is when a run is longer
than a bundle. In a simulation of three files edited at once, this placed 98% of the chunks.

Nothing rests on the guess. At the manifest the hub compares chunk hashes, and resumes from the last state inside
the part that agrees.

It does not help when sizes change, when a file is all new, or when the changes are too few to fill a bundle
early. With scattered rows (2% sent) the one bundle came two thirds of the way through: 1.27 times the yardstick,
against 1.06 for tensors. For first pushes, nothing says which of eight files a bundle continues; the stage is
then 11% of the push of one large file, and was left alone.

## Wrong guesses

- **Saved states would matter most.** With 25 changed tensors in one file, the first comes within 4% on average.
  They save a fifth of the hashing for 16 files, and little time on a quiet machine, where the slowest file decides.
- **A run ends at the first old boundary that it meets.** The simulation agreed, and the first test with real
  chunks guessed nothing: 13% of chunks are cut at the 128 KiB limit, so a new and an old one often end together
  in the middle of an edit. A run now goes on to the next match.
- **Spreading would speed up first pushes.** On four-core gateways the stage took 1.5 and 1.85 s with it, and 1.37
  and 1.85 s without: the other gateways first have to fetch the bytes.
- **Prefetching is free.** It reads files that turn out not to have changed (1.77 GB against 1.24 above), and at
  first it queued on the hosts in front of the chunk tables that dedup queries were waiting for. Loading tables
  first cut 16 queries from 0.9-1.2 s in all to 0.3-0.5 s.
- **The prefetch should start with the write token.** That does not say what is coming, and a repository that keeps
  every checkpoint has many heads' worth. `preupload` comes first and gives sizes.

Hashing several files in the lanes of one vector was not built. It would save processor time but make each file
slower, and time is what a push waits for.

## Around the hash

On one core, with 70 kB chunks of bf16 (`go test -bench . ./internal/xet`):

| GB/s | First | Now | Change |
|---|---|---|---|
| Undoing byte grouping | 2.3 | 48 | AVX2 |
| Decoding a chunk in all | 1.5 | 4.5 | the same |
| Keyed BLAKE3 | 2.4 | 4.7 | an AVX-512 library, whose own hasher allocates and reached 3.8 |
| Finding chunk boundaries | 1.0 | 1.9 | four bytes a turn |

The LZ4 library's default compressor left bf16 uncompressed: it speeds up through the random mantissa bytes and
then steps over the exponents. A decode benchmark that reported 6,000 GB/s gave that away. Its port of the
reference algorithm reaches the stock client's 0.86, at 0.57 GB/s.
