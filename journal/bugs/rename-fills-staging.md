# A change that sent no bytes filled staging for everybody

**Found by** a tester, which is a model, in three forms.

- With one of 30 hosts lost, a rename staged its whole file again. It hung, its copies stayed, and other users' pushes hung too.
- With 21 hosts away, a duplicate did the same from a gateway's cache.
- On slow hosts, a duplicate was refused with "no host can take" while its top-ups were running.

**Cause.** A bundle that could not be topped up was staged again, whatever the size and whether or not it could ever leave. [An earlier fix](copy-of-a-degraded-file-dies-with-20-hosts.md)
covered only duplicates, skipped bundles that are out of reach, and took ten answers without progress for a failure.

**Fix.** One rule in `ingest/room.go` serves commits, merges, duplicates and the bundles that a manifest reuses. Placed bundles may be staged again freely while 30 hosts can take shards
and none of them is out of reach, since they then move on. Otherwise all of a request's must fit in half of the free staging, or it gets a 503 before any is written.
A duplicate gets no such share, because it goes in steps and its total is not known. It waits for 300 answers without progress, which is about five minutes.

A bundle that a manifest names and that cannot be read is exempt. The client would otherwise send the same bytes.

**What would not have worked.** Refusing always would stop small renames on a short fleet, and for good a push whose file the repository has in other bundles. A limit on every
fleet would fail pushes whenever staging is busy. Letting stagers hold shards that no host has room for would only make the file that fills staging ten times larger.

## Cost

While fewer than 30 hosts can take shards, a large rename, merge or push that reuses bundles which lack a shard is refused. Some of those would have fitted in the other half.
Many small ones can still fill staging, as uploads can. The count of hosts ignores the cap on failure domains.

**Tests.** `TestPlacedBundlesAreStagedAgainOnlyIfTheyCanMoveOnOrLeaveRoom` and `TestADuplicateWaitsForSlowTopUps` in `gateway/ingest`.
