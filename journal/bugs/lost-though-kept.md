# A lost bundle was not rebuilt from its kept copy

**Found by** a tester, which is a model. It is past the promise of 20 hosts.

**How it showed.** 21 of a bundle's hosts were lost. The file still downloaded from a stager's kept copy, but nothing was rebuilt, and it was gone once that copy was evicted.

**Cause.** Repair plans only from pieces that the catalog lists, and a kept copy is not one.

**Fix.** The rescue of lost bundles, which already read replaced pieces, now asks the keeper first. It checks the copy against the chunk table and writes ten shards, and repair does the rest.
The tester suggested a new job that stages the bundle again. That would have changed what stagers are sent, for the same result.

The gateways' caches are [asked too](lost-though-cached.md).

## Cost

One request to a stager for each lost bundle, in each round of rescues. Tests that need a lost file now drop the kept copies first.

## Tests

`TestAKeptCopySavesABundleThatHasLostEveryShard`.
