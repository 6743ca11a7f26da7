# Finding a host's shards

## Problem

Repair, drains and inventories all ask "which shards are on this host?". The first release answered with a walk over
every generation. With 27 million bundles on 600 hosts, a restarted host was verified after 118 s, and a lost host's repair
had not been planned after 88 s (171 s on a busy machine). Some host restarts every couple of minutes, so the leader would never stop walking.

## Options

Rows by host in the catalog were ruled out unmeasured: 810 million more rows in the log and in every snapshot.

The other two were modelled at full size by `bench/groups`, in commit 700d7d9 ("Model placement groups against an index
by host"). It was run once on an idle 32-core AMD EPYC. A group is a fixed set of 30 hosts, and each bundle belongs to one.

| | Index | 2,000 groups | 20,000 | 200,000 |
|---|---|---|---|---|
| Memory | 1,944 MB | 108 MB | 109 MB | 120 MB |
| More, if 5% of shards are late and go to spares | none | 323 MB | 323 MB | 324 MB |
| Bundles that then differ from their group | | 79% | 79% | 79% |
| One host's 1.35 million shards, in order | 3 ms | 81 ms | 91 ms | 143 ms |
| Hosts that receive a lost host's shards | 599 | 94 | 480 | 599 |
| The busiest host's part of that repair, at 12.5 MB/s | 3.7 h | 10.2 h | 5.3 h | 4.3 h |
| Fullest host, over the mean | 1.00 | 1.38 | 1.09 | 1.03 |
| Chance of any loss if 20% of hosts vanish at once | 3.5% | 0.0003% | 0.003% | 0.03% |
| The same for 25% | 96% | 0.025% | 0.25% | 2.4% |

The chances are computed, not drawn. They assume no failure domains, and that every shard stays in its group. The expected
number of bundles lost is the same in every column: a group loses all its bundles at once. Groups were drawn at random,
and a balancer would even out the hosts' fill.

## Choice

The index. Groups win on memory and on the chance of any loss, but the second holds only while shards stay in their
groups. Sending a late shard to a spare is what keeps pushes fast, and it takes four bundles in five out of their group.
Keeping the advantage would mean moving 5% of all shards a second time. Groups would also change the stored format, and
every released bundle would be an exception. The index changes nothing that is stored.

[Measured](earlier-figures.md#a-full-catalog): 1.4 s to verify a host, and 1.4 s to plan a lost one's repair.
The price is 15 s before a new leader can do either, and a peak of 7.3 GB where it was 3.8. Pushes, pulls and placement go on meanwhile.
As a rule of thumb, the default 8 GiB serves those 27 million bundles, and each further million needs about 200 MB.

**It follows row changes, not commands.** The machine passes on the old and new row of each generation, so no command has
to remember the index. Reading a changed bucket again was simpler, but a day of repair changes every bucket.

**The census does arithmetic.** Reading just the affected rows would still be 1.35 million for each silent host. So the
lists of such hosts are added up, and only unusual bundles and the 32,768 weakest are read. The rule for one bundle is
still written once, in `tally.add`, and a test holds the arithmetic to it over random histories.

**A host reads its disk for every digest.** One kept in memory would be free, but would miss files that vanish
under a running host, which regular inventories are there to find.

**A released host's digests are made from its listings.** Taking all its buckets as different would read each
row once for each of its 30 hosts, in every regular inventory of a fleet that is not yet upgraded.

**Stagers do not use the index.** The table of staged bundles is already one, and a new leader must be able to verify them at once.

## Still a walk

The census reads the row of each bundle that is crowded in one domain, cannot be read, or may have no host to go to. When
that is most bundles, as after a second provider is added or while the hub is cut off, it reads most of the catalog.

## Wrong guesses

- An inventory was going to clear the `Missing` mark of any piece that it saw listed. A corrupt piece is
  listed too. Only a read clears a mark that a read made.
- Clearing it was then unguarded. A good read, a wipe, an inventory (which skips pieces already missing) and
  the late result make an empty disk count. `RestorePieces` now names the node's life.
