# A range by a short commit id was refused

**Found by** a tester, which is a model, by reading the code of [the rule for parts](parts-of-two-versions.md).

**How it showed.** `bytes=10-` of `resolve/ID/FILE`, with 12 digits of the id, got a 412 that advised asking for a commit id.

**Cause.** Only a whole id counted as a revision that cannot move.

**Fix.** So does the start of the commit's id, from the 7 digits at which it means one tree for good.

## Cost

None.

## Tests

`TestAnyPartIsServedByAShortCommitID` in `internal/gateway/pinning`.
