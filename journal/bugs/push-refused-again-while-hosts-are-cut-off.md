# A push was refused again and again while its hosts were down

**Found by** a tester, which is a model. With 21 of 30 hosts down and no cached copy, a push of an edited checkpoint failed three times with
"too few shards can be read", although the client had every byte.

**Cause.** The client never sends a bundle that it remembers. The hub made it forget only bundles that counted as lost, which takes an hour.

**Fix.** A manifest treats a bundle that is [out of reach](sent-bytes-dropped-for-dead-hosts.md) as lost. It is staged again if a cache has it.
Otherwise the manifest waits until 15 s have passed, in case the nodes are only restarting, and then gives the user a new dedup epoch. The next run is
not offered the bundle either, so it sends the bytes.

**What failed.** The first version worked for hosts that were killed. With hosts that were cut off, the push still waited after 70 s, because each read
waited for them. So a read of such a bundle gets 15 s, which is enough for any cache.

**Cost.** One failed push, and sending those bytes again, after an outage that may have lasted little more than 15 s.

**Test.** `TestAManifestThatNamesABundleOutOfReach` in `gateway/ingest`.
