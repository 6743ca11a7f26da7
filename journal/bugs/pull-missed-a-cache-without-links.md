# A pull did not see a cache whose snapshots hold plain files

**Found by** a tester, which is a model. After `hf download` with `HF_HUB_DISABLE_SYMLINKS=1` it fetched everything again, and failed if the cache was read-only.

**Cause.** It looked only under `blobs/`.

**Fix.** A right file in the snapshot is in place, and those of other snapshots are copied from.

A tester then showed that a filtered pull did not carry such files, and that a damaged one was refused. They get a blob by a hard link, and a wrong one is set aside and replaced:
`TestAFilteredPullCarriesPlainFiles`, `TestAPullSparesAFileInASnapshot`.

**Test.** `TestPlainFilesInASnapshotNeedNoBlobs`.

**Cost.** A pull hashes those plain files, as it does blobs.
