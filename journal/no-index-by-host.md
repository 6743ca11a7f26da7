# Finding a host's shards without an index

## Problem

Repair, drains and inventories all ask "which shards are on this host?". An index by host answers that
directly, but it is 30 more rows for each bundle: 810 million at 27 million bundles, all written through
Raft and carried in every snapshot.

## Choice

There is no index. Two walks over the generations, which are stored in order, answer everything:

- The **census** reads only the catalog. It yields the counts in `status` and the 32,768 repairs nearest to
  loss. It runs only when a node's standing or a piece has changed, so a healthy hub takes none.
- An **inventory** merges the walk with nodes' listings, which are in the same order, a window of a million
  pieces at a time. One walk serves any number of nodes.

The first plan was a single survey that did both. It was split before it was written: one stalled host
would have held up the repair queue and `status`, which need no host at all.

The index was not built, so the two were not measured against each other. The walks
[were](../docs/performance/repair.md#the-leaders-walks), at commit 354601b: one to four minutes when projected to 27 million bundles.

Beside an hour's wait before a host is lost, and a day to rebuild one, a census of minutes costs nothing.
What does cost is that a restarted host's shards do not count for that minute, so a commit that builds on
them has to stage those bundles again. At ten times the data it is ten minutes, and that is what should be
fixed first: the ranges are independent, so they can be walked on several cores.

## Wrong guesses

- An inventory was going to clear the `Missing` mark of any piece that it saw listed. A corrupt piece is
  listed too. Only a read clears the mark now.
- Clearing it was then unguarded. A good read, a wipe, an inventory (which skips pieces already missing) and
  the late result make an empty disk count. `RestorePieces` now names the node's life.
- Eight inventories could run at once, which on a full catalog and a flaky fleet is eight busy cores on the
  leader. Long ones are now held to two.
