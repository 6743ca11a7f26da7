# Catalog backups

## Problem

Losing all five control nodes loses every shard's key. A backup has to be found and read with nothing
but the cluster's key and the hosts, and the hub has moved on since it was taken.

## Choices

None of these was a speed trade-off, so none was measured against its alternative.

- **Not ordinary bundles.** Their locations and keys would be in the catalog that was lost. Segments
  reuse the bundle coder and placement, but under reserved names, and an index on every host lists them.
- **One key, not a second recovery key.** A restore needs the cluster's key anyway, to call the hosts.
- **Adoption runs offline,** inside the restore command. Doing it on the live leader would need a
  "do not sweep yet" state that every deleter respects. Without adoption a bundle that was staged at the
  backup is lost outright: its copies were freed, and its shards look like strays.
- **A silent node stops the restore** until the operator gives it up, since its newer pieces would be swept on its return.
- **Counters jump** by at least 2^36, and to a floor that grows with the clock. A fixed jump alone repeats
  itself when one backup is restored twice, and hosts may lie about the highest name they hold.
- **The newest backup outlives `--gc-grace`.** Expiring it would keep the rule "no backup names collected
  data" at the price of having none. It can only miss files that their owners have deleted.
