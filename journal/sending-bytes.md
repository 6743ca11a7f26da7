# Sending bytes: sendfile and turns

A profile of a warm gateway was nearly all kernel, with 39% in the copy into socket buffers. Separately, thousands of
downloads that were always ready to write made every other request wait in Go's scheduler.

Commit `096bc0b` has a switch for each choice below, in `GRANARY_TRIAL`. All runs were on a quiet 32-core AMD EPYC, over
loopback, three times each in turn.

## The copy

Cache files cannot be sent with `sendfile`, as a flipped bit would go out unchecked. Checked memory can, if it is a
file that exists only in memory. `bench serve`, 8 cores:

| | GB/s | CPU s for each GB |
|---|---|---|
| `write` | 13.9, 14.2, 15.1 | 0.53, 0.51, 0.48 |
| `write`, in turns | 13.2, 13.4, 15.1 | 0.54, 0.53, 0.47 |
| **`sendfile`, in turns** | 20.5, 22.2, 23.8 | 0.35, 0.32, 0.30 |
| TLS | 6.8, 6.6, 6.8 | 1.14, 1.18, 1.15 |
| **TLS, batched, in turns** | 5.9, 6.5, 6.2 | 1.22, 1.12, 1.16 |

The danger is that a socket points at the memory until the client has the bytes, long after `sendfile` returns. Reusing
the slot would send another bundle's bytes, and clients check nothing. So a slot that has been sent this way gets new memory before
it is written. `TestEvictionLeavesSentBytesAlone` fails without that. New memory cost about 1.5 s a GB on the shared machine
against a saving of 0.2 for each send, so a full cache switches a page to `sendfile` at its eighth reader.

I expected batching TLS records to save system calls and so time. It saved nothing, presumably because the batch is one more
copy. It stays because it lets encryption happen inside a turn.

## The queue

A semaphore round each write would be held by slow clients. A turn therefore covers one non-blocking system call, or the
encryption of one batch. `bench release --with pushes`: one gateway on 6 cores, saturated by 2,500 pullers, and four stock
pushes of a 5%-changed 256 MB checkpoint.

| | Worst push, alone | During the release | Ratio |
|---|---|---|---|
| No turns | 0.90, 0.86, 1.06 s | 17.9, 16.7, 20.1 s | 19 to 20 |
| **Turns** | 1.01, 0.86, 0.89 s | 1.65, 1.27, 1.26 s | 1.64, 1.48, 1.42 |

That had a turn for each of the six cores. It now leaves one free.

## The link

With the timed clients on cores of their own, the gateway's turns were enough: the seconds that a crowd had measured were its own wait for
a core. On a full link they were real, as answers queued behind downloads. Sockets now have `SO_PRIORITY` 2 from the first bulk
write to the client's next request. Resetting it when the response ends would promote the megabytes still in the socket. DSCP marks would
reach switches too, but some networks police or starve marked traffic, so none is set. The figures are in
[the earlier figures](earlier-figures.md#metadata).

## The kernel's memory

I first left `TCP_NOTSENT_LOWAT` unset, because 256 KiB took `sendfile` from 0.34 to 0.52 s a GB in a small test on the shared machine.
Then I found that machine had run short of memory for TCP 112 times, dropping packets, with crowds of 2,500 among its work. The
limit now falls from 4 MiB as the number of senders grows. The next crowd caused no such episode. That is one run, and the
tables above were measured without it.
