# With every host sick, audits and repairs had the budget of one host

**Found by** a model, from the code.

**How it showed.** The limits for 600 sick hosts allowed 6 MB/s in all, so an audit of a full bundle waited half a minute or more for its turn. That was shown in a test, and not on a cluster.

**Cause.** The budget counted the hosts that can take shards, and since [an earlier fix](elections-put-off-checks.md) the full ones. Sick and draining hosts are read too.

**Fix.** It counts every host that is up and not lost.

**Cost.** None.

**Test.** `TestASickFleetIsAuditedAsFastAsASoundOne`.
