# A look at a second branch made a glob count for nothing

**Found by** a tester, which is a model, by reading [the fix for globs](recursive-glob-did-not-count-as-a-listing.md).

**How it showed.** A new process read the README of `main` and of `dev`, globbed `main`, and opened a shard that had been replaced before it began. It got a 412.

**Cause.** A recursive listing of the root counts as being as new as the first listing. One cookie held that for the whole repository, and the listing of `dev` took it over.

**Fix.** Each revision has such a cookie.

## Cost

None. A process still has at most 8.

## Tests

`TestEachRevisionHasItsOwnFirstListing` in `internal/gateway/pinning`.
