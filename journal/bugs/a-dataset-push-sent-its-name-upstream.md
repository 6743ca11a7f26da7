# A private dataset's name was sent upstream

**Found by** a model, as an independent tester.

**How it showed.** `push_to_hub("secret-evals", private=True)` made the hub ask the upstream for that name, and failed while the upstream was down.

**Cause.** The push begins with a lookup of the name as typed, and a name with no owner was always the upstream's.

**Fix.** The hub already recognised that lookup. The mirror now uses the same function, and leaves the lookup to this hub, also if its owner is mistyped.
Only the repository's info is treated so, because the library can send the same `User-Agent` when it fetches a file by URL.

## Cost

None. Releases of `datasets` other than 5 are not recognised.

## Tests

`TestAPushOfADatasetNeverMeansTheUpstreams`.
