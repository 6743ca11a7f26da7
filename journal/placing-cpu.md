# What placing a bundle costs

A stager codes each bundle into 30 shards, seals them and sends them to hosts. It used to read the whole bundle into new memory and check it twice.
It was also woken by reports from 30 hosts, and often placed bundles that it first had to fetch.

The measurements that decided these changes were not recorded, apart from those marked as coming from a commit message. The others were taken afterwards on a shared and overloaded machine.
[staging-cpu.md](staging-cpu.md) describes it, and the command for whole pushes. Figures are CPU seconds for each GB.

## All changes together

This is a first push with TLS, before and after the changes of this page, that one and [sealing-and-tls.md](sealing-and-tls.md). Each figure is the median of three pushes, and the builds took turns.

| Build | Stagers | Gateways | Control nodes |
|---|---|---|---|
| Before, `0223b7dd` | 14.1, 15.0 | 9.9, 9.9 | 4.9, 5.0 |
| After, `5cc17016` | 10.3, 12.7 | 8.7, 9.8 | 4.1, 4.9 |

The stagers gained about a fifth. An earlier run of `0223b7dd` gave them 19.8, so that is rough.

## Coding

The benchmark is the work of `BenchmarkWriteShards` on one core: the least of 120 bundles, and the range of eight medians. It codes from memory, so it cannot show what new pages cost.

| Option | Benchmark | Other figures | Choice |
|---|---|---|---|
| The whole bundle in memory (`50007e56`) | 0.54; 0.97 to 1.95 | Stagers 11.4, with a peak of 0.39 GB | |
| Stripe by stripe from the file (`6b01effe`) | 0.51; 1.01 to 1.67 | Stagers 13.2, with a peak of 0.33 GB | kept |
| One goroutine for all shards (`d7256868`) | | By its commit message, it saved an eighth of placing's time, but had no way past a slow host | removed in `aeb3e2b9` |
| An arena of huge pages for the blocks (`71948ba2`) | | By its commit message, it saved nothing that could be measured | removed in `e678993c` |

**No figure here shows that coding stripe by stripe saves processor time.** Both differences are within the noise. It stays because it drops one check and
needs memory only for the lag between writers. It should be measured again on a quiet machine.

## Reports from hosts

A host reported every 35 ms, and each report woke the stager. `2c0b4845` asked for five reports on a shard, spaced by the speed that the stager expected. The processor time that this saves has no figure.

That made bad hosts be noticed later, and much later if the hosts were quicker than expected. So the gaps now start at 35 ms and double until they reach a fifth of the shard's time.
These figures come from the model in `internal/shardio/transfer_test.go`, which has no noise:

| | Every 35 ms | Five reports | **Doubling** |
|---|---|---|---|
| Reports on a shard of 0.5 s; of 3.5 s | 15; 100 | 5; 5 | 7; 10 |
| A silent host is late after this many ms, with those shards | 82; 269 | 147; 934 | 82; 269 |
| A host at a tenth of the speed | 113; 488 | 178; 700 | 140; 560 |
| A host that stalls after a quarter | 187; 1,144 | 247; 1,634 | 187; 1,354 |
| A silent host, with a shard of 0.5 s that was expected to take 5 s | 82 | 1,047 | 82 |

A host that stalls later on can still be noticed up to one gap later than before.

## Which stager, and how many jobs

| Option | Result | Choice |
|---|---|---|
| A job waits for a busy stager that has its bundle (`a3493233`) | No figure. It spares a fetch of the whole bundle | kept, for at most 5 s |
| The keeper places its bundle (`5cc17016`) | No figure for pushes. Reading a copy took 0.14 from the page cache, and 0.22 from the disk with its deletion | kept |
| Placements choose their hosts one at a time (`abc3a8a0`) | By its commit message, two that started together took the same hosts, and twice as long | kept |
| Fewer placements at once (`a72bd8f0`) | No figures survive. By its commit message, hosts were left idle behind each bundle's slowest shard | removed in `3943100b` |
| Two top-ups at once on a stager (`3943100b`) | By its commit message, ten finished no sooner, and a small upload beside them took two to three times as long | kept |
| Shards have a low priority on the link (`9cbf30b1`) | By its commit message, a small answer behind five placements on a shaped link waited 1 ms instead of 500 | kept |
| No search for a leader while a poll is held (`cfb4d396`) | The control nodes took 5.5 before and 4.8 after, which is within the noise | kept |

A stager still notices a silent leader as soon as before, because its heartbeats are not held.

## What a review found

- **A spare could seal bytes that nobody had checked.** It reads the file again, and only the block's fingerprint guarded that read. Two changes that lie a fold apart cancel out there, so they
  were sealed under a key and nonce that had already been used. Any other change was blamed on the machine's memory, although kept copies lose pages in normal running. A second read is now checked against the chunk table.
- **Hosts were blamed for the stager's disk.** With a source of 30 MB/s, one shard was taken from 13 or 14 sound hosts in turn. The file is now brought into the page cache first.
  For a file that is there already, that costs 0.03.
- **A job could wait for ever** for a stager whose disk hangs, since that one still polls and never fails a job. Smaller jobs could also take all the room that it freed. The wait now ends after 5 s, a limit that was not tuned.
- A staged copy that was too short was read round, but not reported.

## What is left

A spare for a parity shard reads and checks the whole bundle again. On the overloaded machine, 960 shards took 143 to 233 further sends, and coding those was 6% of the stagers' time in a profile.
The bound on waiting blocks, which would cause the same work, was never reached.
