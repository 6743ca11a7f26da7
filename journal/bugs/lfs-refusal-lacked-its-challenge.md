# An LFS batch with no token was refused without a challenge

**Found by** a tester, which is a model, against the specification of git-lfs.

**Cause.** The route answered as the Hub API does, with `error`. git-lfs reads `message`, and looks for `LFS-Authenticate`.

**Fix.** Its refusals have both.

## Cost

None.

## Tests

`TestAnLFSBatchWithNoTokenIsRefusedAsItsSpecificationSays`.
