# Listings took a gateway past its memory

**Found by** a run of the whole suite. `TestGatewayStaysWithinItsMemoryUnderOneUsersRequests` saw 581 MiB against a bound of 576, once.

**Cause.** Each of the test's listings is 12 MB of JSON. `json.Marshal` doubles a buffer until that fits, and keeps the buffer in a pool with a slot for each
core. On 32 cores, a heap profile showed 110 MB of such buffers among 268 MiB of live heap, although only a few requests ran at once. With that
much live and the doublings as garbage, the heap stood at Go's soft limit, and passed it by whatever was allocated during a collection.

**Fix.** A listing is encoded one entry at a time, and joined into a slice of the exact size. The test is unchanged.

| Three runs each, on 32 busy cores | Peak of the listings |
|---|---|
| Before | 527, 538 and 559 MiB |
| After | 357, 374 and 385 MiB |

**Cost.** One small allocation for each entry of a listing that is not cached.

**Tests.** The one above, which failed only rarely without the fix. `TestAListIsEncodedAsPackageJSONWould` shows that the answers are the same.
