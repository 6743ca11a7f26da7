# A small file that many private repositories had made pushes fail for good

**Found by** a tester, which is a model.

**How it showed.** 1,030 private repositories and a team's shared a file of 1.5 kB. A colleague's push of the team's folder was told to run the same command again, every time.

**Cause.** A manifest may name a bundle of one chunk only if its user can read a file with it, and the catalog looks at 1,024 files. The dedup answer offered the bundle by another search, so each rerun named it again.

**Fix.** A dedup answer asks the same question as the manifest's check, and leaves out what would be refused. The client then sends the chunk.

Looking in the target repository first would have passed the tester's script, but not a fork, which is offered its source's bundles.

## Cost

One more query for an answer that has bundles of one chunk. Such a popular chunk is sent again.

## Tests

`TestDedupOffersNoBundleThatAManifestIsRefusedFor`.
