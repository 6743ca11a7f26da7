# Filling from the owner, or redirecting to it

Each bundle has one owner, so that the hosts send it once. Another gateway can fetch the bytes from the owner and serve
them itself, or answer 307. Redirecting moves each byte once and keeps one copy.

Both were built; redirecting is commit `a2b4d69`. Eight gateways had one core each, and 160 pullers took 256 MB in 4 files
from cold caches. The runs alternated on a shared machine with a load average over 200, so only the order means much.

| | Last puller, three runs | GB sent by each gateway |
|---|---|---|
| **Fill** | 5.0, 6.2, 7.7 s | 4.4 to 4.6 on all eight |
| Redirect | 9.5, 9.7, 12.5 s | 17.8, 8.9, 8.9, and none on five |

A crowd moves in step, so at any moment it wants a few bundles, and with redirects only their owners work. Four bundles
overstate this: a stock client has 4 to 64 requests open, and a crowd drifts apart. But there may be 128 gateways, and
filling costs one extra transfer for each gateway against 53 to its clients. Redirects also need every gateway to be reachable
by clients under a name of its own.

Filling loses when a release is larger than one cache and arrivals are spread, as borrowed pages are then fetched from
their owners again and again. In the simulation in [cache-policy.md](cache-policy.md), 35% of such reads miss.

## How much one owner gets

At first a whole bundle had one owner, as above. With 2,500 pullers, 4 gateways and caches at 100/140 of 241 MB, the hosts sent
1.26 and 1.36 times the checkpoint. That checkpoint was 6 bundles, and a gateway that draws three full ones cannot hold them, so I
gave each 10 MiB its own owner.

The diagnosis was wrong. Later runs gave 1.01, 1.64, 1.01, 1.27 and 1.39, and in the last two I read the counters: the caches had
asked for 1.00, and on the saturated machine one host had been declared lost. The excess fits repair reading one or two bundles.

Shares stay on their merits: they even out what each gateway must hold, and the work of serving a hot bundle to the others.
With 2 gateways and 40 pullers, whole bundles gave 1.07 in one run of four and shares 1.00 in all. They cost more and smaller
requests to the hosts: four cold pullers of 512 MB took 1.80 and 1.76 s against 1.48 and 1.70, with host bytes of 1.02 to 1.03
against 1.01. A lone gateway still fetches whole runs.

## A slow owner and a dead one

A gateway that gives up on a slow owner makes the hosts send the bundle again. So an owner that is waiting sends a signal
four times a second, and only silence counts. A gateway waits only for those that outrank it for those pages, so two that
disagree about who is up cannot wait for each other.

A dead owner's share was read from the hosts again: a quarter of the checkpoint with four gateways, and more if the hash had dealt it more.
The survivors had all borrowed those pages, but dropped borrowed pages first and at random, and a successor asked only one of them. Now
the gateway that is next in line keeps its copy ahead of other borrowed pages, and asks three others for what it lacks. Counting that copy as
owned would be simpler, but it could push out pages that have no other copy. Sending every page to a second gateway in advance would also cover pages that
only the owner's clients have read, at the price of a transfer for every cold read. In a release every gateway reads everything, so that was not built.
