# Packs, and reading a patched bundle

## The problem

A patched bundle has no pieces, so every read needs its pack and its bases. A small read must cost one block, and a cold crowd one pass.
A swap also takes a generation away at once, where every earlier replacement left the old one for a grace. Only signed URLs knew how to follow a bundle.

## The pack

- **The index has the served table,** at 47 bytes a chunk against 52. Hashes and checksums could be had by rebuilding, but every reader starts with the whole table, so 100 bytes would cost 64 MiB.
  The chunks' first eight bytes could go, which saves 0.00012 of the raw size. They stay, since early hashing uses them, and a bundle that is made plain again then has the same table.
- **Bases are named by decoded offset,** which their hash fixes just as it does a chunk's number. A plan for a file and a plan for a bundle are then one type, and one function composes them.
- **Checking takes one pass.** The checksums must come from decoding the packed bytes, and yet lie in the pack. So the index has two parts, and the second is written after the first has been read back.
- **The check reads the base again.** With one copy for coding and checking, a bit that flipped in it would pass both, and leave a patch that no true base can decode.

## Rebuilding

Gateways own a body in shares of 10 MiB, and a pull asks for 4 MiB at a time. Widened to blocks of 1 MiB, those would read and rebuild about 10% and 25% too much; that is by arithmetic, and was not run.
So a chunk that lies across two shares is a block of its own, and a block that a read wants only part of is shared with other reads for five seconds.

One cold read of 100 MiB, 22% changed, on a local cluster with two gateways. Figures are shares of the file's size, each from one run on a loaded machine.

| | Hosts send, if plain | First version: sent; rebuilt | Now |
|---|---|---|---|
| Four stock clients at once | 0.88 | 1.05; 1.007 | 1.00; 1.004 |
| A plain download | 0.88 | 1.02; 1.007 | 1.01; 1.004 |
| `granary warm` | 0.91 | 1.03; 1.007 | 1.07; 1.004 |
| `granary pull` | 0.91 | 1.22; 1.048 | 1.17; 1.004 |

The first version fetched each shared block by itself, and did not share one whose last frame alone was cut. We first blamed the number of shared blocks, but raising that changed nothing.
A pull still cost the hosts 1.28 times a plain one's bytes, against a goal of 1.25. We blamed the widening of each fetch to the base's chunks, and meant to fill whole shares.

The cause was stripes. The cache's reads start and end where those do, and a base's do not, so each end took all ten blocks of a stripe. The ends are now read by themselves, from the data shards that have them.
For the fifth version of 256 MB with 5% changed, the hosts' bytes fell from 1.157 to 0.994 of the size for `granary pull`, and from 1.029 to 0.964 for `hf download`. A plain version takes 0.89 to 0.92.
That is one run each of `bench stages --pulls`, on a loaded machine. The price is about ten more requests for each fetch.

Bases are not read through the gateways' cache. They would double a release's room there, and a fill would wait for other fills under the same limit.
The price is that a base is fetched again for each version that is read cold, though usually from its keeper and not from hosts.

## Following a bundle

The cache reads only the generation that it is given, since restaging needs exactly those frames. Readers that work in chunks follow the hash, and go on from the next chunk.
They must check that the new generation still has their chunks, or a dropped one would shift all the bytes after it.

Signed URLs had a flaw that a grace had hidden. If a gateway had cached the start of a generation that was gone, its answer began well and broke off, and so did every retry.
It now asks whether the generation is gone, unless it has all the bytes. Asking always would have put a query behind every warm request.
