# Each election put off the checks that find damage

**Found by** a tester, which is a model. Models found the rest by reading.

**How it showed.** With a leader restarted more often than the listings' period, a missing shard was never found (`listings_after_elections`). A hub of one bundle was never
audited (`audits_after_elections`). A new leader also forgot the spot checks and the searches of sick hosts, a listing that failed could wait a whole period, and a
fleet with no room left got the audit budget of one host.

**Cause.** What was due lived only in the leader's memory. The budget counted only hosts that could take shards.

**Fix.** From version 5 the catalog has an agenda for each host: when it was last listed, a spot check, and where a search is to go on. The leader stores changes once a
second. A host is listed when its own time has come, so one that fails stays due. A new leader counts the time for which the audit has stood still, which the audit's
trail already shows, and the position is stored after every batch. Full hosts count towards the budget.

| Option | Verdict |
|---|---|
| List every host after each election | Used only below version 5. Every rolling restart would list the fleet several times. |
| One time for the whole round of listings | Rejected. A round that outlasts a tenure would never be recorded, and one failed host would wait a period. |
| Audit one bundle at the start of each tenure | Rejected. It reads 30 shards beside users, and a new hub's first push would be read at once. |
| Store each host's latest write too | Rejected. That is a row for each host each second during a push. The first is sample enough. |

**Tests.** `verify/agenda_test.go` and `TestAFullFleetIsAuditedAsFastAsAnEmptyOne`.

## Cost

A new table and command at version 5. At most two more small commands a second, none of which a push or pull waits for. An election loses at most the last second's
changes to the agendas. With most hosts full, repair may use more of the others' links than before, within its limit on jobs.
