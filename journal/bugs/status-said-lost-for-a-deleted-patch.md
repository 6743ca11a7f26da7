# `status` said LOST after the only lost file had been deleted

**Found by** a model, as an independent tester.

**How it showed.** A pack lost 21 hosts, and its repository was deleted. `fsck` passed, but `status` and the metric behind `GranaryDataLost` still counted a lost bundle.

**Cause.** The census counted every unreadable bundle that has a reference, and a deleted file's patch keeps its references for a grace.

**Fix.** A bundle that only carries patches counts as lost only if a file uses one of them. A drain still waits for such a bundle, which errs towards keeping data.

## Cost

While such a bundle is unreadable, each survey may read every patch's row.

## Tests

`TestALostPackCountsOnlyWhileAFileUsesItsPatch`.
