# A gateway that goes silent

## Problem

A killed gateway's connections are reset, and its clients try again at once. One that freezes or loses power closes nothing.
`bench outage` showed that its pushes then waited five minutes or more.

## Options

| HAProxy, when a gateway fails its checks | Result |
|---|---|
| Sends it no new requests, and leaves the rest (`7bc04b9`) | Pushes wait for the client's own timeouts |
| Closes its transfers, downloads too (`2bffffc`) | A closed download fails in older clients. Left open, it is retried on another gateway when the frozen one is killed |
| **Closes only the requests of pushes** | The client repeats a bundle by itself. If `create_repo` was under way, `hf` fails and must be run again |

Lookups are never closed, because the stock client would then use its old copy. A gateway that answers that it is not ready keeps its
pushes, so a rolling restart or an election closes nothing. `/readyz` waits 3 s for a leader, down from 10, so that the check's timeout can be short.

## Measured

From the fault to the closed connection, with HAProxy 2.6:

| Fault | Noticed by | Seconds |
|---|---|---|
| The machine is gone: a mock behind a veth pair that loses its address | Two connects time out | 2.5, 2.5, 2.8 |
| The process is frozen, and is reached by TLS as in `deploy/haproxy.cfg` | Two handshakes time out | 3.0, one run |
| The same without TLS, as in `bench outage` | Two checks time out, since the kernel still accepts | about 10 |

[The manual](../docs/performance/push.md#a-node-is-lost-or-comes-back) has whole pushes. The price is that a live gateway which takes over a second for two
handshakes in a row also loses its pushes' connections. That has not been tried on a saturated gateway.
