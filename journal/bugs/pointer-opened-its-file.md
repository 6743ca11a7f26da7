# A HEAD of a pointer let ranges join two versions

**Found by** a tester, which is a model, by looking for [an earlier bug](pointer-vouched-for-a-resume.md) in the record of readers with no cookies.

**How it showed.** `curl` read half of a large file, which was then replaced. It sent a HEAD for the pointer at `/raw/`, and was served the second half of the new version.

**Cause.** An opening was recorded under the file's path, whether its URL meant the file or the pointer.

**Fix.** A pointer has openings of its own.

## Cost

None.

## Tests

`TestALookAtAPointerDoesNotOpenItsFile` in `internal/gateway/pinning`.
