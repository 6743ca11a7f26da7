# Checking bytes from the chunk table to the hosts and back

## The problem

The first release checked a bundle, then coded and sealed it, and trusted whatever authenticated afterwards. With
`sim set --flip-memory 1` on the stagers, `fsck --deep` failed once the copies were freed. With one wrongly sealed data shard,
`hf download` exited 0 with other bytes. With `--drop-writes 1`, copies were freed for shards that no host had.

## Checking what is sealed

Speeds are for one core of a shared AMD EPYC, on 64 KiB blocks in cache. Shards are three times the bundle.

| Option | CPU s/GB of bundle | Misses |
|---|---|---|
| Check the bundle again afterwards | about 0.05 | parity, and wrong blocks have left by then |
| Open every block and code the stripe again, as restic would | about 0.9, on paper | nothing on the stager |
| Read all shards back from the hosts | the same, and twice the traffic | nothing, but it waits for hosts |
| **Fold each block, and code the folds** | **0.35, measured** | two equal flips a multiple of 1,984 bytes apart |

`BenchmarkWriteShards -cpu 1`, five alternating runs on a busy machine: 59.2 to 59.9 ms for 64 MiB before, and 82.2 to 84.6 ms
after, so 0.88 and 1.23 s/GB. By the profile, about 0.10 is the pass from the table, 0.05 the check of each block, and 0.15 the two
checks of the sealed bytes. Those last guard only against one shard failing to authenticate, which a host can cause as well, so they are the first
to drop if the CPU is needed. A flip between sealing and the first of them is not seen, and costs that one shard.

CRC-32C (27 GB/s) cannot serve, because it does not commute with multiplication in GF(2^8). My first fold used `crypto/subtle`, at
20 GB/s; the Reed-Solomon library's XOR does 58.

## One key, one content

Checking before sending keeps new wrong blocks in. But repairing a shard that the first release sealed wrongly would use its nonce again,
often on the same host, and with the GCM hash key a host could forge bytes that also pass a CRC. A new generation would change
the bundle's number under readers and backups. A key derived for each attempt changes only the block's version byte, so I took that.
A moved shard is sealed anew. Until the cluster's version rises, wrong shards are logged and not repaired.

## Checking pages

Pages cut chunks, and the table has checksums only for whole chunks.

| Option | Against |
|---|---|
| Checksum the page, then check it against the table | two passes, and files and peers still meet only the checksum |
| Check a cut chunk when both its pages are read | unchecked bytes are cached and passed on, and a mismatch does not say which page is wrong |
| Read one more stripe at each end | 12% more for a share, and three times as much for one page, on paper |
| **Read just the cut chunks' ends, and keep the running CRC at each cut** | more requests |

A cold pull of 256 MiB took 1.015 times its size from the hosts in 548 requests, against 1.001 in 500. Every load still costs one CRC
pass. Scattered single pages pay more, perhaps 30%, which I did not measure. Nor did I measure the check of pages that have lain in memory for 10 s;
it is one more pass, about 0.04 s/GB, for a lone reader, and is shared by a crowd.

## Hosts that keep nothing

A listing proves nothing, and a whole read-back doubles the traffic. The last block is about 5 kB and cannot be made up. It is read
inside the put, so the usual hedging covers a host that is slow to answer. A host can answer and drop the shard later, hence the spot
checks: five hosts whose new shards were zeroed after 0.7 s lost them all within 3 s under `up`. A host that keeps only each shard's end
passes both, and is left to readers and audits. A new leader forgets the spot checks that were due.

## A verdict that can be lifted

I first meant "wrong" to be final. But with 20 wrong parity shards and one data host away, no ten rebuild the bundle, and a final verdict would
write off nine good shards. So only a comparison lifts it. When all 30 agree on a wrong bit, the chunk's CRC could locate that bit. I did not build this.
