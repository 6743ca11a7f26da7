# Passing copies on, and reading straight from stagers

A first version of 140 GB took 110 s against a limit of 30 to 45, because each gateway sent all three copies. Its first pull took 148 s against 42, and nearly every byte passed through two gateways.

## Copies

| Option | | Choice |
|---|---|---|
| The gateway sends three | Its link binds | kept for packs and bundles of up to 8 MiB, which wait for round trips and not for links |
| Each stager pushes to the next, as in [an earlier trial](staging-cpu.md#sending-them) | One that freezes blocks those before it, and receipts come second-hand | not built again |
| The first stager sends both others | A lone bundle crosses one link twice | not built |
| **Each stager reads the growing file of the one before it** | Nobody waits for a later stager. The gateway keeps a request open to each, and can send any the rest | kept |

Flipped bits on the first stager would now reach all three copies. So the others put a CRC in their receipts, and if one differs the gateway starts again without a chain.
A stager agrees to a chain in its first report. An earlier release does not, and is sent its copy.

**The hard part is to tell a slow head from busy links.** A copy used to be late beside the first that had finished, and behind a slow head none finishes.
So a gateway reckons when the first should have finished, from the bytes that it has under way and its recent rate.
That alone took too many chains for late: in the run below the budget of spares was spent, and each spare also broke a chain. Since then, a head that keeps pace with those on other stagers is excused.

A tester, which was a model, found that slow clients spoiled both judgements. Beside eight of them, a bundle of 10 MB waited 32 s for a slow head, and 0.17 s without chains.
Chains that only wait for their clients now count for neither, and cannot lower the rate. The same bundle took 0.9 s, as it does on a calm gateway that has yet to learn its rate.
It also found that the death of a later stager went unnoticed until its copy was late, since nothing was written to it. The order is now repeated every 100 ms.

## Reads

| Option | | Choice |
|---|---|---|
| Always through the owner | With six gateways, five bytes in six pass through two | |
| Always from a stager that has a copy | A crowd costs one stager a copy for each gateway, and warm caches go unused | not built |
| **The owner refers the first who asks to the stagers, and serves the rest** | One more round trip for each 10 MiB. A crowd costs the stagers two copies, and a patched bundle two rebuilds | kept |

## On 32 machines

This is one run of each, by `bench lab` with 35 GB, 2 gateways and 6 stagers. A link carried 0.43 GB/s, which makes both limits 35 s. The second is `db06981f`, which excused no head.

| | Before | After |
|---|---|---|
| The first push, s | 70.6 | 59.0 |
| What gateways sent, over what ranks did | 3.07 | 1.74 |
| What stagers sent, likewise | 3.5 | 5.3 |
| CPU s/GB: stagers; gateways | 18.7; 4.27 | 19.6; 3.75 |
| The first pull, s | 59.5 | 50.3 |
| GB that gateways sent each other | 10.0 | 1.1 |
| Gateways' CPU s/GB | 8.4 | 7.1 |
| A training state is saved; resumed, s | 19.7; 13.4 | 15.7; 11.9 |

**The stagers' links now bind the push.** The three that we looked at sent 0.40 to 0.45 GB/s: two copies, three of shards, and half a copy for SHA-256 checks that ran on a stager without the bundle, as they did before.
Where gateways have links to spare and stagers do not, chains must therefore slow placing. The time until all is placed was not measured.

`bench scale` then ran `7949fccd` once on 26 machines, with 2 gateways and 5 stagers. The push took 78.6 s, and the pull 43.2. The code from before took 99.2 and 62.5 s there straight afterwards, and its gateways sent 3.42 copies.
The new figures are 1.49 and 1.64 times their limits, but the link's probe differed by half between the two runs. The hub's CPU was 3.4 times its floor: 24.2 s/GB, against 22.4 before.
**Gateways still sent 2.17 copies,** so the excuse did not help where stagers' links are full. Spares and broken chains explain about 0.45 of the excess.
We put the rest down to a rule that kept a stager out of chains for 5 s once it had lagged behind its source. Now only one that has got nothing is kept out.
With that, at `e8e37d4d`, gateways sent 1.34 copies and stagers 5.92. The push took 78.2 s, the pull 44.5, and the hub 19.7 CPU s/GB.
That run's probe gave limits of 38 and 19 s, where the others gave 53 and 26, and 113 and 56. So trust the seconds, and not the ratios.

`hf upload` ran once with each build on four overloaded cores. With stagers capped at 40 MiB/s, 400 MB took 11.7 s before and 9.3 after. 400 small files took 9.5 and 9.8 s.

## What stagers spend

This is one `perf record` of `bench scale --size 800MB --steps 1` on four overloaded cores, so it includes a pull and a step.

| Part | Share of the stagers' CPU |
|---|---|
| Coding, sealing and sending shards. A fifth of that is for spares | 24% |
| Receiving and writing three copies | 13% |
| SHA-256 checks | 9% |
| Passing two copies on | 5% |
| TLS handshakes | 4% |
| Across those: AES-GCM; the kernel's copying in reads; new pages | 14%; 8%; 8% |

**Nothing was cut.** The hub took 2.4 times its floor in two such runs of 600 MB, where the goal is 1.5. Shards are encrypted twice, and a copy is read from its file for passing on, for hashing and for coding.
Doing those three while the copy arrives is what we would try next.

## `tlsrecord`, asked again

It stays if it gains a step or a first push 10%. No quiet machine was free, so these are from four cores of one with a load average of 80 to 130.
The builds took turns at `bench scale --size 600MB --files 8 --steps 1 --gateways 2`, which has TLS on every hop.

| | `tlsrecord` | `crypto/tls` |
|---|---|---|
| The first push, s | 7.6, 15.0, 11.3 | 14.0, 18.1, 9.3 |
| The hub's CPU s/GB for it | 23.2, 28.7, 27.3 | 31.0, 32.4, 23.8 |
| A step, s | 2.3, 4.6, 2.5 | 4.6, 3.6, 2.1 |
| `BenchmarkHop` on four cores, CPU s/GB | 1.47 to 1.60 | 1.90 to 1.98 |
| The same on one core | 0.94 to 0.95 | 0.72 to 0.85 |

By the medians it gains a first push 19%, and 12% of its CPU, so it stays. **The runs differ by more than that,** and on one core the library was cheaper, so repeat this on a quiet machine.
