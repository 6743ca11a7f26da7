# After a restore of an older backup, `drain` called stagers empty that held a newer backup's only copies

**Found by** a tester, which is a model.

**How it showed.** A file was only staged when the newer backup was taken. The older one was restored while 17 of 32 hosts were off, and the three stagers were drained and replaced. When the newer backup was restored after all, the file was lost.

**Cause.** A stager's copies count in a drain only once the catalog has found the newer backup and inherited its generations. Only the drain of a host waited for that.

**Fix.** Every drain waits while generations are being inherited. A stager's also waits for the search for backups, but only after a restore or an accepted loss that has not been given up. After a mere power cut it would otherwise wait whenever most hosts are away.

**Tests.** `TestAfterALossAStagerIsNotEmptyUntilTheHostsHaveNamedTheirBackups` covers the search. The wait for inheriting has no test of its own for stagers. In the tester's script the drain now waits.

A search can still miss the newer backup, which [a later fix](a-drain-had-its-own-idea-of-needed.md) covers.

## Cost

After a restore, a stager cannot be drained until half of the hosts, or 30, have answered, or `granary control give-up` has been run. Nor can it while a newer backup is known but unread, which `give-up` does not change.
`status` names [these waits](a-drain-waits-after-a-restore.md).
