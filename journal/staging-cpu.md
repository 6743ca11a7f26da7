# What staging a bundle costs

A gateway checks each new bundle and sends it to three stagers, which write and sync it. In a first push, the largest cost was the kernel's work on
new pages, and three copies in the page cache were much of that. [ingest-cpu.md](ingest-cpu.md) lists the passes, and [placing-cpu.md](placing-cpu.md) follows the bundle on to the hosts.

## How far to trust the figures

The measurements that decided these changes were not recorded, apart from those marked as coming from a commit message. The others were taken afterwards, on a virtual AMD EPYC
with 32 cores and ext4 **that was shared and overloaded**, with load averages of 120 to 450. They are CPU seconds for each GB.

Whole pushes were `bench stages --size 1GB --pushes none --alone --no-read-back --repeats 3 --hosts 40 --up=--tls`, on the disk. In three such runs of one binary, the stagers' median was
14.1, 15.0 and 19.8. **So whole pushes cannot show any one of these changes.** Where there is no benchmark either, this page says that there is no figure.

## Writing the three copies

Copies of 64 MiB were put into a store, seven rounds of four:

| Option | Least | Median | Most |
|---|---|---|---|
| Through the page cache | 0.58 | 0.87 | 3.48 |
| **Direct I/O, in blocks of 2 MiB** | **0.29** | **0.35** | **0.41** |

The elapsed times were alike, at 1.0 s for each GB. An earlier trial of direct I/O made pushes slower, because it stopped receiving while it wrote.
Now one block is written while the next arrives (`878c148c`). The keeper's copy still goes through the cache, since it is placed and hashed within seconds.
By the medians, the other two save 0.9 s for each GB pushed. Whole pushes gave the stagers 15.3 before and 16.9 after, which is within their noise.

The same commit made every write a whole block, so that the kernel can use large pages. That has no figure of its own.

**Reading a cold copy directly** (`67b88e89`) was dropped again. With the copy's deletion, it took 0.21 in the median (0.12 to 0.24), against 0.22 (0.18 to 0.43) through the cache.

## Sending them

| Option | Result | Choice |
|---|---|---|
| Three copies from the gateway | | kept |
| A chain of stagers (`4c8bec39`) | No figures survive. By its commit message, it wins only while the gateways together can send less than three times what clients send them. Otherwise it loses, because a stager's link is already full of shards | removed in `2c1f0681` |

## Spare copies

A copy used to get a spare once it had taken half as long again as the first. One that merely shared its stager's link was then late, although it was sure to beat the spare.
Its stager was shunned for five seconds, so later bundles missed their keeper.

Now a spare starts only if it would finish first, going by the bytes that the stager reports, and only a stager that was overtaken is shunned (`52296703`). There is no figure for the gain.
The rule supposes that a spare takes as long as the first copy did. If the client was what held that copy back, a spare would be quicker, and so starts later than it could.

Under load, 3 and 5 of 32 bundles still missed their keeper. Not shunning a stager that is late to reserve room did not help: 8 and 12 then missed it.

## Checking the bundle

| Option | Result | Choice |
|---|---|---|
| LZ4's common sequences in assembly (`0e61ab06`) | By its commit message, 0.03 s for each GB of weights, and a loss on other data | removed in `c4ecdf2d`, since it was a second decoder of untrusted bytes |
| CRC-32C in assembly; our own TLS records | See [sealing-and-tls.md](sealing-and-tls.md) | |

## What a review found

- A file system may accept the flag for direct I/O and refuse the writes. Every copy that such a stager did not keep would have failed. It now writes them through the cache.
- Switching direct I/O cleared the file's other flags. No caller had any.
- A stalled copy got one spare. If that failed, the next came only when the copy was overdue, which was 6 s later in a test whose copies take 2 s. Spares now start whenever too few copies are on time.

## What is left

The goal is 1.5 times the floor. On the same overloaded machine, `bench roofline --size 2GB --hosts 40 --paths first_tls` gave 21.5 against 7.3 at `bc84f373`, under a profiler. That needs a quiet machine to mean much.
In that profile, which also had 5% pushes and a download, clearing new pages was 17% of the stagers' time. Writing through the cache, which is mostly the keeper's copy, was 12%.
