# A gateway that goes silent

## Problem

A killed gateway's connections are reset. One that freezes or loses power closes nothing, and its pushes waited five minutes or more.
The proxy must close them, but it cannot tell a frozen gateway from a slow one except by waiting.
And either way, `hf` failed if the lost request was one that it does not repeat.

## When to close

| HAProxy, when a gateway fails its checks | Result |
|---|---|
| Sends it no new requests, and leaves the rest (`7bc04b9`) | Pushes wait for the client's own timeouts, and some requests have none |
| Closes its transfers, downloads too (`2bffffc`) | A closed download fails in older clients |
| Closes its pushes after two handshakes of over 1 s (`6d31a14`) | Nearly meets the goal of 5 s, but closed the push of a live gateway whose handshakes took 2.5 s |
| **Sends it no new requests after those, and closes its pushes after two checks of 10 s** | The same slow gateway keeps its push, and takes a new one. A frozen one costs half a minute |

Seconds by which the longest push is later, with TLS. Median and range of three runs in turn, of
[the benchmark of outages](earlier-figures.md#a-node-is-lost) on an idle machine:

| | Two handshakes, `6d31a14` | Two checks of 10 s, `afeefac` |
|---|---|---|
| A gateway is killed | 1.2 (0.1-3.1) | 1.3 (0.4-3.0) |
| A machine is killed | 2.5 (1.4-2.8) | 0.7 (0.5-2.2) |
| A gateway freezes | 4.9 (4.3-5.2) | 26.0 (25.6-26.2) |
| A machine freezes | 6.5 (5.6-6.6) | 28.5 (25.2-30.5) |
| Losses after which `hf` had to be run again | 7 of 12 | 0 of 12 |

We chose the slower design. Gateways are slow at peak load, and all at once. Closing their pushes then adds load, and
six closes of one bundle fail a whole push. A freeze is rare, and costs only a wait. The slow gateway was a real one behind a relay that delays
handshakes; a saturated one was not tried.

A server in HAProxy has one check, so there are two backends. While they disagree, for up to 30 s, new pushes go through the one that
never closes. If their gateway freezes too, they wait as in the first row.

## What the client does not repeat

From the source of huggingface_hub 0.36, 1.32 and 2.9:

| Request | Repeated by | Now |
|---|---|---|
| Bundles, manifests, LFS parts | All | |
| Check a card | None | The proxy redirects to the same URL |
| Create a repository | None | The proxy redirects to a path that only looks whether it exists |
| Create a branch | None | The same |
| Preupload, LFS batch, write token | 1.32 and 2.9 | The same, for 0.36 |
| A folder's commit | 1.32 and 2.9, with Xet | Still fails in 0.36, or without Xet |
| Any other commit, as of one file | None | Still fails: a second copy could undo another's commit |
| Open a pull request | None | Still fails: there would be two |
| Complete an LFS upload | 1.32 and 2.9 | Still fails in 0.36, which does not name itself in that request |

HAProxy's own retries were no use here: they do not follow a close that it made itself, or hold a body larger than its buffer.

**Wrong guess: a creation does no harm twice.** `afeefac` had creations repeated too, since the repeat gets 409 and `hf upload` accepts that.
A checker then showed that the repeat is a second change: it can bring back what somebody deleted in between, and a caller
that does not accept 409 is told that its own creation failed. With creations not repeated at all, 3 of 24 pushes failed when a gateway was lost,
since every push begins with one. So the repeat now goes to a path that creates nothing, and whose 409 says that the repository may be from this request.
A branch's creation is repeated in the same way. Either still fails if its first copy never reached the catalog.
The table's "0 of 12" was measured with creations repeated in full. The same check found that a commit to an owner named `resolve` matched the pattern for downloads, and was sent twice.
Lookups now go by method as well as path.
