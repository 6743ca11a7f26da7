# A pull did not see a cache whose snapshots hold plain files

**Found by** a tester, which is a model. After `hf download` with `HF_HUB_DISABLE_SYMLINKS=1` it fetched everything again, and failed if the cache was read-only.

**Cause.** It looked only under `blobs/`.

**Fix.** A right file in the snapshot is in place, and those of other snapshots are copied from.

**Test.** `TestPlainFilesInASnapshotNeedNoBlobs`.
