# A squash gave the JavaScript client a 404 for `main`

**Found by** a tester, which is a model, with readers beside a writer that pushed and squashed.

**How it showed.** `downloadFileToCacheDir` by branch failed with "the revision has been removed", in 22 of 282 downloads.

**Cause.** The description of a new version [can wait for 2 s](javascript-fetch-was-counted-for-another.md). After that it looked for the file's last commit in the history that it had found before, which a squash had removed.

**Fix.** The answer is made before the wait. A squash between two other steps of a request is [another bug](a-squash-gave-a-listing-a-404.md).

## Cost

None.

## Tests

`TestADescriptionThatWaitsOutlastsASquash` in `internal/gateway/pinning`.
