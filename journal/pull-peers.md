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

## The design that was kept

One gateway tracks a swarm, and gives each server 12 sources in its rack. The parts are dealt into 16 *stripes*. In each rack, one server imports
a stripe from other racks, and one of those importers, the *feeder*, may fetch it from the hub. A server hears from its sources what they have, so it
never calls the tracker for a part. An importer's stripes move once most of its takers avoid it, or a server has waited a second with nothing to do.
A source that takes three times the usual time is left alone for 20 s, and one that sends wrong bytes is dropped. Peers send bf16 weights at 0.68 of their size.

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

## What peers send

200 processes pulled 200 MB each at 12.5 MB/s, three runs of each in turn. The second row's commit also has the tracker's changes below.

| A part travels as | A server received, over the size | Last over one alone | CPU s/GB |
|---|---|---|---|
| Plain chunks, read and hashed again for each caller (`95e23dc`) | 1.11 to 1.13 | 2.26, 1.98, 1.99 | 15.1 to 15.8 |
| **Huffman-coded byte planes, with the latest 64 kept in memory** (`852b4c2`) | 0.73 | 1.42, 1.29, 1.70 | 11.9 to 13.9 |

The hub sends 0.86, so plain chunks put a swarm behind one server alone before it began. The price is up to 330 MB of memory. The runs that gave 1.99 and 1.70 were short of CPU.

## What real processes found

- In a swarm or rack of up to 16, every server may hold its share of the stripes already. Nobody then had room for those of one that lied or sat behind a firewall, and all waited for ever (`a32a056`).
- Servers left 2 s after the last was done, so those that started further apart each used the hub. The tracker now recalls the pauses between arrivals (`a29994d`).

## What is left

- On one core, TLS, decoding, two hashes and the network itself are the limit, at about twice Dragonfly's CPU.
- Changes of less than about 500 MB miss the goal for time. Smaller parts would shorten the start, and make recipes larger.
- Servers that leave at once and start over ten minutes took 7 copies in an early simulation. Lingering for a minute made that 1.2.
