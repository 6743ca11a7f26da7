# Sealing, and TLS between nodes

A deployment has TLS between nodes. For each GB of a first push, the hub then pays for 3.9 GB of whole hops, and seals 2.6 GB of shards.
Five pieces of our own code were written to make that cheaper. Code of our own in place of a library's must save 5% of a first push's
processor time on the hub, which is 0.6 of about 12 CPU s/GB. Two pieces do.

| Piece | Saves, in CPU s for each GB pushed | Choice |
|---|---|---|
| `tlsrecord`: TLS 1.3 records in batches, with `aesgcm` | 2.6 to 3.7 over `crypto/tls` on a buffered connection | kept |
| `aesgcm`: AES-GCM with VAES | 3.3 to 3.8, with the hosts' share | kept |
| CRC-32C by carry-less multiplication (`879d4895`) | 0.26, and about 0.06 of a 5% push | deleted, and [taken up again](the-hubs-step.md) for steps |
| Folds in AVX-512 registers (`50007e56`) | 0.20 | deleted |
| One system call for each write of a streamed body (`531d8369`) | nothing that could be told from noise | deleted |

The two deleted pieces of assembly together saved 4% of 12 CPU s/GB. They were correct, and are the first thing to take up again if the rest gets much cheaper.

## Measurements

All are from a virtual AMD EPYC (Zen 5) with 32 cores, **which was shared and overloaded**, with load averages of 70 to 330. So they are processor time
and never wall time, the options took turns, and they were pinned to cores. Totals are far above a quiet machine's, and only differences mean something.

**One hop,** both ends on one core, in writes of 256 KiB. Five runs of `BenchmarkHop` in `internal/tlsrecord`:

| Option | CPU s/GB |
|---|---|
| No TLS | 0.21 to 0.22 |
| `crypto/tls` | 1.36 to 1.44 |
| `crypto/tls` on a connection that buffers as much as `tlsrecord` | 1.14 to 1.20 |
| **`tlsrecord`** | **0.46 to 0.50** |

Buffering wins back a quarter of the difference. The rest is the cipher and the copies, and `crypto/tls` lets nobody change either.
Over 3.9 GB of hops, 0.68 s a hop makes 2.6 s.

**A first push** of 1 GB by the stock client, with TLS, 40 hosts and tmpfs, on 16 cores and under `perf record`. Each figure is the hub's CPU s/GB, as the median of three pushes
to a new cluster:

| Build | Three rounds |
|---|---|
| All five pieces | 20.9, 18.2, 19.6 |
| Without the three that were deleted | 20.0, 20.0, 21.0 |
| `tlsrecord` with the standard library's AES-GCM, also for shards | 26.8, 23.3, 21.6 |
| `crypto/tls` on a buffered connection | 22.6, 24.1, 23.3 |
| `crypto/tls` | 25.5, 21.0, 25.2 |

Those totals cannot show a small piece. The profiles of the same runs can, as the time inside each piece's functions on all nodes, hosts included:

| CPU s for each GB pushed | Ours | The library's |
|---|---|---|
| AES-GCM | 1.85 to 1.99 | 5.24 to 5.82 |
| CRC-32C | 0.16 to 0.19 | 0.42 to 0.44 |
| Folds | 0.12 to 0.19 | 0.34 to 0.35 |

Hosts do a fifth of that AES-GCM, by bytes. Sealing alone, in `bench roofline`, takes 0.06 to 0.09 CPU s/GB, against the library's 0.22 to 0.30.

**Gathered writes** were switched on and off for every other request of 16 MiB, in twelve series with and without TLS, on one core and on four.
They saved between -0.06 and 0.08 CPU s/GB of a hop, and 0.005 in the median.

**Not tried:** the kernel's TLS, which needs the same secrets from `crypto/tls`, our own key updates, and a module on every node. Nor a cheaper framing
for shards, which are sealed already: it would be a protocol of our own, and would spare only a third of the hub's share of the hops.

## Asked again, once steps were patches

Both pieces are unaudited, and a step moves few bytes. So the bar was raised: each must gain 10% on a step or on a first push.
**`tlsrecord` stays, for the first push alone. Our AES-GCM is deleted;** `595be9df` still has it. `tlsrecord` was timed with that cipher inside it, and not again since.

Two commits on `595be9df` are the losing designs. `b73e0794` has `crypto/tls` in place of `tlsrecord`, and still seals shards with `aesgcm`.
`594be700` keeps `tlsrecord`, and has `crypto/cipher` in place of `aesgcm`.

**Without `tlsrecord`,** on a quiet AMD EPYC with 32 cores and VAES, on tmpfs. The two commits took turns, three times each:

    bench step --up=--tls --fleets calm --no-rival --pause 1s --steps 5
    bench step --up=--tls --fleets calm --no-rival --pause 1s --steps 3 --link 0 --servers 1 --size 2GB

| | `595be9df` | `b73e0794` | Ratio of the medians |
|---|---|---|---|
| 1 GB over links of 1 Gb/s to 16 servers: a step, in s | 2.49, 2.37, 2.47 | 2.30, 2.31, 2.28 | 0.93 |
| The hub's CPU s/GB for it | 7.20, 7.48, 7.27 | 7.32, 6.85, 7.32 | 1.01 |
| The first push, in s | 8.04, 7.60, 7.37 | 7.55, 7.42, 7.57 | 0.99 |
| 2 GB with no caps to one server: a step, in s | 1.57, 1.67, 1.75 | 1.64, 1.45, 2.05 | 0.99 |
| The hub's CPU s/GB for it | 4.84, 5.17, 5.14 | 5.12, 4.68, 5.20 | 1.00 |
| **The first push, in s** | **5.57, 5.43, 6.00** | **7.37, 6.49, 7.25** | **1.30** |

A step gains nothing. Over links it was even 7% quicker with the library, and quicker in all three rounds, for a reason that was not found.
A first push gains only where no link limits it. There it takes 23% less time.

**Without our cipher,** the first figures were processor time, on four cores of a machine with a load near 400:

| | `595be9df` | `594be700` |
|---|---|---|
| One hop of `tlsrecord`, in CPU s/GB. In the same runs `crypto/tls` took 0.81 to 1.63 | 0.51, 0.55, 0.45 | 1.26, 0.78, 0.84 |
| The hub's CPU s/GB above idle, for a first stock push of 500 MB with TLS to 40 hosts | 16.5, 15.6, 18.0 | 22.4, 16.0, 24.8 |
| AES-GCM's share of all `granary` processes, in one `perf record` of a start, a first push, a step and a download | 2.5% | 6.6% |

The second row is noisy. The third is under the bar, but its total includes the hosts, the trainer and starting the cluster.
From the first we guessed that the cipher would pass the bar. A quiet machine said otherwise, with the second command above and `--steps 2`:

| | `595be9df` | `594be700` | What the cipher saves, by the medians |
|---|---|---|---|
| A step, in s | 1.75, 1.81, 2.09 | 1.68, 2.02, 1.88 | 4% |
| The first push, in s | 11.10, 7.11, 7.35 | 7.24, 8.12, 8.03 | 8% |

Both are under 10%, and within the spread of the runs.

Whoever takes up `b73e0794` must first deal with one difference. `crypto/tls` sends an alert when it closes, which can wait 5 s for a peer that has stalled.
It has not been through the tests.

## Why the record layer can be trusted

The handshake and the certificate are left to `crypto/tls`. The two traffic secrets come from a key log that exists only in memory, for one connection.
Any cipher suite but AES-128-GCM stays with `crypto/tls`. Callers prove themselves in a header, so no handler needs the connection's state.

Tests run each end against `crypto/tls`, with key updates both ways. A check by OpenSSL's client, with padding and a key update, passed once with each of the three suites.
`aesgcm` is compared with `crypto/cipher` at every length up to 2 KiB and by a fuzz target, in both widths, and runs between guard pages.
Its narrower code has no AVX-512 encoding in it, but has only run on a processor that has AVX-512.

A reading against RFC 8446 and GCM's rules found no way to read or forge a record. It found these, which are fixed:

- After a forged record, a connection could still be written to. It is now closed.
- A peer with the keys could send any outer type, and junk after the closing alert turned a clean end into an error.
- An empty slice kept a buffer of up to 144 KiB alive for an idle connection. Both ends together now keep 16 kB, where the test saw 69.
- Five bytes from a stranger made a handshake borrow 144 KiB.
- A session ticket would be sealed by `crypto/tls` with the key and nonce of our first record. Tickets were off, but no test asked for one.
- The vector code had no limit on a message's length. No caller comes near GCM's.

It still sends no alerts after the handshake. A closing alert can wait behind a peer that has stalled, and HTTP notices a cut message without one.

## The floor

`bench roofline` timed sealing and the TLS hop with the standard library, which made the floor too high. It now uses `aesgcm` and `tlsrecord`.
Its CRC is the library's again, so that pass rose. In three runs on two cores:

| CPU s/GB | Before | After |
|---|---|---|
| One hop with TLS | 0.99 to 1.30 | 0.58 to 0.70 |
| AES-256-GCM | 0.22 to 0.30 | 0.06 to 0.09 |
| CRC-32C | 0.07 to 0.10 | 0.13 to 0.17 |
| Coding, checking and sealing | 0.57 to 0.65 | 0.67 to 1.07 |
