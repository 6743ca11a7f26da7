# Measuring at size on one machine

At 256 MB the client's start hid the SHA-256 check, and rough over calm looked like 1.0 while both took twice the client's own time at 12 GB.
So the benchmarks had to run at 4 GB and at 140 GB, on a machine with 125 GB of memory and 80 GB of disk, and for old binaries too.
Every time below was taken with a load average of 13 to 130 on 32 cores, and is no figure. Counts of bytes do not depend on that.

## Counting bytes

| Option | Against |
|---|---|
| The counters of `sim`, or metrics | They know only some routes, and each release has other ones |
| Each process's `/proc/PID/io` | It mixes files with sockets |
| **The kernel's count of IP bytes, in a network namespace of the run's own** | It needs user namespaces, and includes the benchmark's own polling |

The same counter is in every node's metrics, for its whole machine, so it also serves on separate machines.

It showed at once that the 23 bytes for each changed byte depend on the caches. With two gateways that each hold everything, `47086b57` moved 7.9 to 9.4 for a
5% push of 512 MB, because each file is hashed where it is cached. With caches of a third it moved 22 to 29.

## Capping a stager

`sim set --bandwidth` covered only the requests that a node serves, so shards left a capped stager for free. A cap in the kernel would have treated old binaries
alike. But on loopback nothing tells whose an outgoing connection is, unless each stager has a user or a namespace of its own, and `up` gives neither.
So `sim` now also paces the calls that a node sends. Old binaries keep the gentler cap, which can only understate a gain over them.

## Room for a hundred pushes of 4 GB

Three pushes in ten are all new, so a hundred send 340 GB to the hosts, and each live checkpoint takes about 22 GB with its staging and cache.

| Option | Against |
|---|---|
| Sixteen repositories that share a base | The base is topped up once, not sixteen times, which hides a cost of the rough fleet |
| Rounds of ten pushes | The hosts still need 75 GB, a backlog adds 16 GB for every group, and most of the time goes on first pushes |
| Holes punched in the shards of replaced versions, behind the hub's back | Built as "Run the main job at size on one machine". The hub reads such shards: see below |
| **Four rounds of four repositories, with a squash and cleanup after each push that is all new** | A pass changes `casUrl` in `47086b57`, which empties every client's cache. It also gives both fleets a few seconds of rest |

The holes looked best, because the hub would keep its history and run no cleanup. Both rough runs with them ended with a lost bundle. We first blamed the
reading back of a shard's last block, and spared that block, which changed nothing. The remaining suspect is `restock` in the stager, which fetches a displaced
copy from the hosts unless it has heard that no push wants it. So the hub, and not the benchmark, must decide what nobody will read.

Only wholly replaced history is squashed. Dropping the rest would leave bundles partly dead, and compacting those would change what the next push reads.
With slow hosts a pair of passes took 13 to 40 s, in which stagers could restock, so the slow hosts are made healthy for them.
A rough round at an eighth of the size, with a backlog, then peaked at 8.3 GB of memory and 6.9 GB for the spilled hosts.

## 140 GB

With each file's weights repeated in nine others, the hub stores a tenth. Whole files repeat, and not single tensors, because the chunk across
each pair of tensors would otherwise be new, and every file would have two terms for each tensor.

For 5% pushes of 8 GB to the yardstick, the stock client took 3.2 to 3.6 s on distinct files and 3.3 to 3.4 s on repeating ones, and 23 processor seconds on either.
On 20 GB it sent 0.98 of the changed bytes. A run at a seventh of the size peaked at 9.3 GB of memory and 8.4 GB for the spilled hosts.

The client reads 8 MB and then chunks it, in turn, so whatever a read costs is added to its time. The quickest such read took 1.7 ms from tmpfs,
5.0 ms through FUSE, and 3.7 ms once the mount computed ahead on other cores. What is left is the kernel's, which asks for 1 MiB at a time.
We expected that to add a tenth to the client's time. The same pushes of 8 GB took 3.4 to 4.9 s through the mount, with a median of 4.4 s against 3.5 s.
A hub's fixed delay therefore looks about a fifth smaller in a ratio, and a check that overlaps the client has a quarter more time.
