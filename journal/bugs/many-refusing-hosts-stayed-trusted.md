# Eleven hosts that refused reads were never found out

**Found by** a tester, which is a model.

**How it showed.** Eleven of a bundle's hosts answered probes and listings, and refused every read. Three deep checks marked nothing, `status` said "Safe", and ten more losses lost
the file (`many_refusing_hosts_stay_trusted`). With 21 such hosts, uploading the lost file again exited 0 and its bytes were thrown away, because the catalog still counted
30 shards (`upload_rests_on_refusing_hosts`).

**Cause.** One stager's silence cannot tell a bad host from a bad route. The hub guessed by the count: it blamed the hosts if 20 shards were good, and otherwise dropped the result.

**Fix.** It asks a second witness. The leader's probes show that its own route to a host is good, so a host that also refuses the leader the shard's first byte is to blame,
whatever the count. A read that fails while the roster says that it should work now reports its shards, so a failed download or repair starts the check too.

The tester suggested marking whatever two stagers are refused. That was not built: if all stagers lose a route, or their links are too slow for an audit's deadline, it would mark
every shard of every bundle that is audited, and put all hosts on trial.

**What it does not cover.** Eleven or more hosts that give the first byte and then stall were [found out only later](hosts-that-stall-part-way-stayed-trusted.md). Until some read, audit or `fsck --deep` has met the refusals, an
upload of the same bytes trusts those shards, as it does any damage that is not known yet.

## Cost

The leader reads one byte of each shard that a stager could not, and waits up to 20 s for it. Hosts that refuse for a while get their shards rebuilt elsewhere, and a trial. If 21 do,
the bundle counts as lost until a recheck reads them again.

## Tests

`TestWhoIsBlamedForShardsThatAnAuditCannotRead` and `TestAFailedReadReportsHostsThatRefuse`.
