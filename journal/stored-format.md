# The stored format

The format itself is in [docs/formats.md](../docs/formats.md). Figures here are from a shared, busy 32-core AMD EPYC virtual machine.

## The problem

Hosts may lie, rot and read what they hold. A reader must get any range of a bundle from any 10 shards, start
before the rest has arrived, and know which host to blame. A shard must come out the same whoever codes it, so that
repair and spare copies need no coordination. And one host holds over a million of them.

## Seal each block, or encrypt once and then code

| Option | Passes of AES-GCM over the bundle | Finds the bad shard | Reads one block alone |
|---|---|---|---|
| Encrypt the stripe, then code it | 1 | only by trying subsets, of which there are 30 million | no |
| The same, with a MAC on each block | 1, and 3 of the MAC | yes | yes, with a seekable cipher |
| Code, then seal each block | 3 | yes | yes |

I built only the last. The second would save two passes of AES but needs a construction of our own, where the last is
one library call. The price is known: sealing is 71% of the encoder's profile and Reed-Solomon about 11%. I had
expected the 20 parity shards to be the cost. With GFNI they are nearly free.

Nonces follow from position, which is what makes shards repeatable. That is safe only while one key seals one content,
so a stager checks a staged copy against its table before coding it. For the same reason the stager reads the copy
into memory and does not map it: a byte that flipped on disk between the check and the coding would be sealed as true.

## Block size

`go test ./internal/erasure -bench . -cpu 1` with the constant changed, three rounds in turn, in MB/s of bundle:

| Block | Encode | Decode from parity | Tags | Least read, and its time at 12.5 MB/s |
|---|---|---|---|---|
| 16 KiB | 512 to 545 | 1,089 to 1,756 | 0.11% | 16 KiB, 1 ms |
| 64 KiB | 519 to 918 | 1,184 to 1,950 | 0.03% | 64 KiB, 5 ms |
| 256 KiB | 415 to 459 | 1,169 to 1,854 | 0.007% | 256 KiB, 21 ms |
| 1 MiB | 457 to 774 | 1,079 to 1,506 | 0.002% | 1 MiB, 84 ms |

The noise is as large as any difference, so speed did not decide. 64 KiB is the mean chunk, so a small read moves
little more than it wants. It also gives a full bundle 100 stripes, which is fine enough for a spare to resume where a
late host stopped.

The table starts a stripe of its own. In the body's last stripe it would cost up to 640 KiB to read 50 kB, and a dedup
answer reads many tables.

## Coding for 30 receivers at 30 speeds

Coding all shards first holds three times the bundle for as long as the slowest host takes. I built two ways round that.
*Alone*: each sender codes its own shard, reading all the data again. *Shared*: the first sender to reach a stripe codes
its parity for everyone, and each block is freed as it is sent.

| Senders | Alone | Shared |
|---|---|---|
| One after another, so that the data has left the cache | 285 MB/s | 457 MB/s |
| In step | 874 MB/s | 1,045 MB/s |
| Real sockets to 600 hosts: CPU for each GB placed and read back | 10.4 and 9.0 s | 8.5 and 8.4 s |

Shared stays. Alone is needed anyway, for a resent shard and for repair. At first shared was no faster in step, because
the library leaves its GFNI kernel above 10 outputs. Two codes of 10 outputs fixed that, and only the middle row is from
after the fix. A test rebuilds the shards from the documented formula, so such changes cannot alter the format.

## Pieces as plain files

An index, or shards packed into large files, would save inodes. Either is a structure that one flipped byte can ruin and
that a power cut can leave out of step with the data. Shards are megabytes, so a file each costs little, and the names
hold everything. With a million pieces in memory (`go test ./internal/store -bench Million`), a start takes 1.6 s and a
page of 10,000 takes 75 ms. I have not measured a cold spinning disk, where the start must read every inode.

Writing 64 MiB that arrives at 100 MB/s to ext4, seven times each:

| Way | From the last byte to synced, median (worst) | CPU for each GB |
|---|---|---|
| Write, then sync | 27 ms (28) | 1.05 s |
| Start writeback every 2 MiB | 4 ms (25) | 1.19 s |
| `O_DIRECT` | 3 ms (7) | 0.69 s |

The store starts writeback early, because the client's upload waits for that sync. `O_DIRECT` is cheaper, but placement
reads the copy straight back, and that read would then go to the disk.
