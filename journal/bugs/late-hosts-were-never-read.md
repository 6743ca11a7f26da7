# Hosts that answered 20 s late were never read

**Found by** a model, as an independent tester. With 22 of 30 hosts late, no download succeeded in 170 s.

**Cause.** When no other host was left, a read cancelled a silent request after at most 10 s, six times, and then failed.

**Fix.** A host's last try waits a minute, and once one has answered late the others get twice that time. The early tries stay short, since they cure a request that has got stuck.
`TestTheOnlyHostsAreReadThoughTheyAnswerLate` shows it. The tester's download of 24 MiB now takes 111 s, since its reads follow each other.

**Cost.** A read that needs hosts which hang for good fails about 55 s later.

**Left.** An upload that reuses those chunks still fails after 40 s. The leader counts such hosts as down, and a manifest waits only 15 s for hosts that are down.
Waiting longer would hold up every upload whose old hosts are really dead, which a rerun mends at once. We did not try it.
