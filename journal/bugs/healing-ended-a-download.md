# An upload of the same file ended a download with 410

**Found by** the restore's storm, once, while all but six hosts were cut off. Its history was not kept, so the cause is from reading the code.

**Cause.** An upload of a file whose bundles are out of reach gives it new ones. A download that was waiting for the old bundles was then refused for good,
just when the file had become readable. The fifth release does the same.

**Fix.** The old bundle's table has the hashes of the URL's chunks, so the gateway finds them in the file's new bundles. It redirects to a path that names that encoding, as for any new generation.

| Option | Why not |
|---|---|
| Answer 503 until the old bundle is deleted | The download would wait for hosts that it no longer needs |
| Put each range's place in the file into the URL | Gateways of two releases read one another's URLs, and a range can have many places |

**A second find.** A model, as an independent tester, showed that this failed if no cache had the old table, and for a client that resumed within a range.
From version 7 a healed file's former recipe stays while its bundle cannot be read, and gives each chunk's place in the file. Part of a range is served if the old table shows
that the frames are the same. Otherwise it gets a 503, since only the old hosts have those bytes.

**A third find.** A model, as an independent tester, showed that a healing in other chunks gave a 410 while the old hosts were only down. The new bundles
lack the URL's chunks, so it now gets a 503 for as long as the old bundle is recorded. If those hosts never return, the client uses up its retries before it fails.

**Left.** It is still a 410 once cleanup has deleted the old bundle, a grace later.
A file of over 4,096 terms still needs the old table, and its chunks must lie in its first 256 bundles.

**Tests.** `download/healed_test.go`.
