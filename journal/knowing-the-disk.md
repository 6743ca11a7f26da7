# Knowing whose disk it is

## Problem

The first release knew a node only by name and incarnation. `test/e2e/folders_test.go`, run on it, shows the results:

- After hosts' folders were swapped in pairs and back, `fsck --deep` failed: each shard had been a stray where it lay.
- A restart stopped a host's shards counting for commits, but not for repair. If the host then died, commits staged
  its bundles again, and nothing replaced the shard or freed the copies.
- A copy of a stager's configuration took the stager's address, and the real one never asked for it back.

## Choices

**The stamp is a file's name.** A file with a checksum needs a rule for a damaged stamp, and scripts may flip any
byte. An empty file has no byte to flip, and appears whole or not at all. A host learns its cluster from the
authority's key id in its certificate, so released key files serve.

**A piece counts, or is proven.** Commits and repair go by `Node.Counts`; freeing and displacing go by `Node.Proves`.
The node's row says how many earlier lives still count. Zero is the released behaviour, so neither rule asks for the
version. Repair waits for an inventory that is under way, or every restart of a released host would start a rebuild.
A bundle in staging does not wait, since uploads need its room.

**A returning disk is not read.** Clearing a missing mark used to take a read. For a 9 TB host at 12.5 MB/s that is
eight days, and repair would win. So a mark now says whether a listing or a read made it, and a listing undoes its
own kind. A table of such marks was the other way: over a million rows for one host.

**A folder with no stamp is judged by a sample of its pieces.** One that does not match is never verified, which
every later leader sees, at either version. Clusters number pieces alike, so fewer than four matching names and sizes
prove nothing until one piece opens with its key.

**Misplaced pieces are left alone, not adopted.** Adopting one would undo a condemnation, and an order to delete it
may be on its way. The price is that more than 20 swapped folders make bundles unreadable until they are swapped back.
Such pieces can be read, though: see [the last means of rebuilding](last-means.md).

**A name stays with the process that the leader reaches.** Tying it to a disk id would lock out a node that moves to
an empty disk, and would not stop a copy of the folder.

**A key's serial is its time of issue,** so `host key` and a restore need no catalog. Voiding the old key at issue
was rejected as the default: writing all key files again would take every host out. `--revoke` does it.

**Domains are respelt outside the state machine,** because Unicode's tables differ between releases.

## Wrong guesses

- A folder holding only pieces of no stored bundle was first refused as another cluster's. An honest host that was
  down during a deletion looks the same. It is now used, and those pieces are kept: `KeepUnexplained`.
- The lock on a folder was thought to need no change. It moves with the folder, so after a swap and back, a node
  could not restart while its neighbour ran. The cluster test found it.
- The model's random orders caught four of five faults planted in the new rules, in 400 orders. The fifth, a late
  listing that outlives a wipe, has a script.

## Not covered

- A control node's folder of the first release says nothing of its node or cluster until it has been stamped.
- Two clusters that share one key file are one cluster to a stamp.
- Another cluster's pieces that are copied into a stamped folder are swept.
