# The JavaScript client could not upload over 64 MiB that compresses

A model found this, as an independent tester: `uploadFile` of 72 MiB of bf16 weights got a 400. That client fills a bundle with 64 MiB of compressed chunks, and the hub allowed 64 MiB before compression.

Patches, caches and the reservations of memory all rest on that limit, so it stays. Offering LFS would not help a bucket, nor many smaller files in one bundle.
Such a bundle is now verified whole and stored as several. The cuts depend only on the chunks' sizes, which the client's manifest lists, so any gateway can rewrite the manifest's terms and nothing new is stored.

`TestABundleThatDecodesToOverTheLimitIsStoredAsSeveral` shows it, and the tester's script passed with the real client.

The parts are staged one after another and plain, and are recoded later. The copies that were begun for the bundle as one are thrown away.
By reading, the client lists a bundle only in the manifest that is open when it is sent, and starts another after about 64 GB or 100,000 files. A file that reaches back across that is still refused, and nothing is lost.
