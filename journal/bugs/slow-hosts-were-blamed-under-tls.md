# With TLS, sound hosts on very slow links were blamed, and `status` said "LOST"

**Found by** a tester, which is a model. One of its two cases is fixed, and the other is open.

**How it showed.** 25 of 30 sound hosts were behind proxies that slowed long replies and let short ones go first. During `fsck --deep` all 25 became sick, and `status` said "LOST".
That took either one bundle at 200 bytes a second, or 40 bundles that shared 5 kB/s for each host. Without TLS nobody was blamed. No data was lost, and "LOST" ended 6 s after the links recovered.

**Cause.** Progress was counted in plaintext, and TLS gives none until a whole record of 16 KiB has come. So the leader's "no byte for 20 s" was a floor of 820 bytes a second.

**Fix.** For the read by which it blames a host, the leader also asks the kernel once a second how many bytes have reached the socket (`piece.WatchSocket`). No other read changes.
With one bundle at 200 bytes a second, all 30 hosts were still up after 250 s, where 25 had been sick after 85 s. Hosts that really stop under TLS are still marked, after 106 s in the same rig.

**Left.** The first guess was that this would mend both cases. With 40 bundles, `status` still says "LOST" after 145 s. A build that logged the leader's reads showed that they got 3,000 bytes, and then none on the wire for 20 s.
The likely cause is that the stagers' checks see no plaintext, so they learn no pace and their deadlines do not stretch. They start again every 30 s, and their handshakes and first bytes, which the proxy sends first, take the whole link.
The fix would be to feed the socket's count into `shardio`'s paces. Those also set the deadlines of placement, so it was not tried this late.

**Cost.** A stall under TLS is found up to a second later. A host that trickles under TLS now counts as slow, as it does without TLS, so `fsck --deep` waits for it: in the run above it had not ended.

**Tests.** `TestPartOfATLSRecordIsProgressForTheLeadersRead`. `test/known/storage/crowded_slow_links_are_blamed.py` shows what is left.
