# An empty slice gave the JavaScript client the whole file

A tester, which is a model, asked for `blob.slice(100, 100)`, as for a tensor with no elements, and got all 5,000 bytes.

The client sends `Range: bytes=100-99`. HTTP lets a server ignore a malformed range, the hub did, and the client takes any success for the slice.
A single range that cannot be read gets a 416. Several ranges at once still get the whole file, since whoever sends those looks at the status.

The cost is that the empty slice fails. No status would give this client zero bytes and be true for other callers.

Test: `TestRangesOfEveryKindOfFile` in `internal/gateway/hub`.
