# Another download was counted as the JavaScript client's fetch

**Found by** a tester, which is a model, by reading the code of [the rule for parts](parts-of-two-versions.md).

**How it showed.** Between the two requests of `downloadFileToCacheDir`, a plain `downloadFile` with the same token ran, and the file was replaced. The new bytes were cached under the old hash, although the pause was far under a second.

**Cause.** The catalog [counts the fetches that are due](js-and-rust-caches-held-other-bytes.md). The plain download sends the same request and used up the count, after which any version was served.

**Fix.** For 2 s after a version was described, no other is served or described, whatever the count. The count alone decides only after that.

## Cost

A program that downloads a file into its cache, replaces it, and fetches it without the cache, all within 2 s, gets a 412. Its requests are those of the bug, in the same order.
For the same reason the 412 after a hit in the cache stays, and `test/known` has a script for it. A description of a new version can wait up to 2 s.

## Tests

`TestAnotherJavaScriptDownloadDoesNotStandInForAFetchThatIsDue` in `internal/gateway/pinning`. `TestTheJavaScriptClientFetchesTheVersionThatWasDescribedToIt` now waits those 2 s, so that it still tests the count.
