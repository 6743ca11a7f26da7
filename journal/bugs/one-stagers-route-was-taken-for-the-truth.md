# One stager's bad route made hosts sick, and intact files lost

**Found by** two testers, which are models.

**How it showed.** A stager that could not reach 8 hosts had their shards marked and the hosts put on trial (`stager_route_sickens_hosts`). One that could not reach 31 made
`fsck --deep` call intact files lost (`fsck_believes_a_cut_off_stager`), and by the code the routine audit counted such bundles as audited.

**Cause.** What one stager could not read was taken as a fact about the hosts.

**Fix.** A check that leaves pieces unread on nodes that are up goes to another stager, up to three in all, and its caller gets their joint result. That is in the dispatcher, so it holds
for audits, rechecks, searches and `fsck` alike. Without [the leader's word](many-refusing-hosts-stayed-trusted.md), a shard is marked only if none of them could read it and 20 others were good.

Making the first stager merely the last choice would not do: under load the only free room is the room that it has just left. It is barred while another is fit.

**What it does not cover.** If the three stagers that are asked all lack the same few hosts, those are still blamed.

## Cost

A bundle with a silent piece is checked up to three times, and `fsck --deep` waits for that. The later tries read the unread pieces and the ten shards that rebuild the bundle.

## Tests

`TestWhoIsBlamedForShardsThatAnAuditCannotRead`.
