# A lost bundle was not rebuilt from a gateway's cache

**Fixed.** It was left over from [the rescue from kept copies](lost-though-kept.md), and is past the promise of 20 hosts.

**How it showed.** 21 of a bundle's hosts were lost. The file still downloaded from a gateway's cache, but nothing was rebuilt, and it was gone once the caches were dropped.

**Cause.** The rescue read only kept copies and replaced pieces. We had left the caches out because the leader does not know which gateway has which page.

**Fix.** It need not know. If the other sources fail, it asks the gateways that are up for each page in turn, and they answer only from their caches.
It checks the whole against the chunk table, and writes ten shards as before. A bundle that no gateway has read costs one small request to each.

**Left.** Every page must be cached, on a gateway that also has the chunk table. Pages that hold single frames, as for a file of many small edits, are not used.

## Cost

One more route, `/v2/cache/page`, which only control nodes may call. A gateway that fails, or runs an older release, is passed over for that round of rescues.
A frozen one can delay the round, and so `fsck`, by 15 s while a bundle is lost. A bundle that is cached but cannot be saved is read again in each round.

## Tests

`TestAGatewaysCacheSavesABundleThatHasLostEveryShard` and `TestTheLeaderGetsOnlyPagesThatAreCached`. Without the fix, the first had not passed when it was stopped after 250 s. With it, it takes about 10 s.
The script that showed the bug now finds the file after the caches are dropped, at 3 MiB and at 100 MiB.
`TestShardsThatWereSealedWronglyAreFoundAndHealed` failed with the fix, because `fsck` passed where the test expects a lost file. It now drops the caches before that step, and asserts what it did before.
