# How servers pass parts to each other

A release goes to 2,500 servers from four gateways. The hub may send 3 times the new bytes, and the last server may take 1.5 times as long as one alone.

## A library, or parts over HTTP

Commit b2474c5 has both sides. `bench torrent` runs anacrolix/torrent v1.59.1, private and on loopback, with the gateways as seeds. `bench fleet --per-process` runs ours.
Both moved 512 MiB in 4 MiB parts, in memory, to 48 servers, through the same limiter at 50 MB/s. One alone took 10.7 to 10.9 s with either.
Three runs each. The three rows ran side by side on 32 cores, which they kept busy.

| | Hub's copies | Last server | CPU s/GB |
|---|---|---|---|
| Torrent, four seeds, 16 servers told of one | 5.11 (4.92 to 5.39) | 25.0 s (24.5 to 26.2) | 10.0 (9.7 to 10.8) |
| Torrent, one seed, 4 servers told of it | over 2.1 | unfinished when stopped after about 39 s | 9.0 to 9.9 so far |
| Parts over HTTP | 1.09 (1.09 to 1.13) | 13.5 s (12.7 to 14.2) | 5.1 (5.0 to 5.3) |

The torrent had no encryption or access check, and was told its peers for free. Ours had TLS, tickets and the real tracker. The torrent's CPU includes its seeds, and ours leaves out the hub.
Contention probably hurt the torrent more, since it needs more CPU: with 16 servers, 128 MiB and 25 MB/s, one run took 1.32 times one alone, but still 4.2 copies.
Nothing in it keeps two servers from asking a seed for the same piece. With its defaults one transfer stopped after 8.5 MB; it ran once we raised its
request memory and shortened its keep-alive. It also adds about 70 modules. We removed it. A later release was not tried, because one of its dependencies could not be fetched.

## What the simulation decided

Times are over one server alone, for 250 parts unless stated.

| Choice | Tried | Kept |
|---|---|---|
| Requests under way, 500 servers, 2,000 parts | 4: 1.25. 6: 1.18. 8: 1.12 | 10: 1.09 |
| Uploads at once, the same | 2 in all: 1.50. 4 in all: 1.19 | 2 of any one part: 1.08. With 2,500 servers and 64 parts that took 2.76 to 1.75 |
| What a starved server takes over, 2,500 in racks | every stripe that it lacks: 2.83 | its share: 1.61, and 1.45 with the other changes |
| A slow hub | servers went to it after 45 s with nothing to do, and the swarm never finished | only the tracker gives leave, and it excuses an importer that is waiting for the hub |
| A new feeder's first requests, 200 servers, 12 parts | 16 at once: 3.9 copies | 2, then more, and stripes are taken from the far end: 2.3 |

Sources come from twelve hash rings. Every server then has as many takers as sources, and a new tracker arrives at the same links with nothing handed over.

## What is left

- Peers send parts uncompressed, which costs 1.16 on bf16. Passing on the hub's frames would mean keeping them, in memory or on disk.
- Changes of less than about 500 MB miss the goal for time. Smaller parts would shorten the start, and make recipes larger.
- Servers that leave at once and start over ten minutes took 7 copies in an early simulation. Lingering for a minute made that 1.2.
