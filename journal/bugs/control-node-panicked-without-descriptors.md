# A control node that ran out of descriptors panicked

**Found by** a tester, which is a model, by lowering a follower's limit on open files while commits went on. Nothing was lost.

**Cause.** Pebble panics if it cannot start a new log. Only a full disk was kept from it.

**Fix.** An operation of the store that finds no descriptor waits for one. After 30 s the process exits and gives the reason. Waiting for ever was rejected:
the descriptors may be those of requests that wait for the store, and only a restart frees them.

**Cost.** The node falls behind while it waits, as with a disk that hangs.

**Tests.** `TestANewLogWaitsForADescriptor` and `TestTheWaitForADescriptorEnds`.
