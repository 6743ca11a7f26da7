# After an election, `status` said "Safe" of an unreadable file

This was a known issue, and a model showed it as an independent tester. All 30 hosts of a file broke off long reads, which `fsck --deep` found. The leader restarted, and "At risk" became "Safe".

Shards that nobody can read, and for which no host can be blamed, were listed only in the leader's memory. The leader now records that list in the catalog, and the next one starts from it.
Such hosts still count until some read or audit has met them.

`TestANewLeaderKnowsWhichShardsNobodyCouldRead` shows it.
