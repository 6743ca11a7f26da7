# Catalog backups

## Problem

Losing all five control nodes loses every shard's key. A backup has to be found and read with nothing
but the cluster's key and the hosts, and the hub has moved on since it was taken.

## Choices

None of these was a speed trade-off, so none was measured against its alternative.

- **Not ordinary bundles.** Their locations and keys would be in the catalog that was lost. Segments
  reuse the bundle coder and placement, but under reserved names, and an index on every host lists them.
- **One key, not a second recovery key.** A restore needs the cluster's key anyway, to call the hosts.
- **Adoption first ran offline,** inside the restore command, and a silent node stopped the restore. The leader
  does it now: see [lost commands](lost-commands.md).
- **Counters jump** by at least 2^36, and to a floor that grows with the clock. A fixed jump alone repeats
  itself when one backup is restored twice, and hosts may lie about the highest name they hold.
- **The newest backup outlives `--gc-grace`.** Expiring it would leave none. What it needs stays with it.
