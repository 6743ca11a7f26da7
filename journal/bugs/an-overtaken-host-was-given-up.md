# A placement gave up a sound host that had only been overtaken

**Found by** CI on an overloaded machine, as a failure of `TestReceiptCountsOnlyOnceItsShardIsReadBack`. It came back once in 96 runs that shared two cores.

**How it showed.** With exactly 30 sound hosts among 39, a placement ended with "too few hosts take shards". In a cluster the job is tried again, so this cost time and no data.

**Cause.** A send that a spare overtakes uses up one of its host's four tries. A sound host lost four races, and was then left out although it had never failed.

**Fix.** Each real failure leaves one more try to the hosts that have never failed, and those come first. Not counting overtaken sends at all would let four stalled hosts take turns for ever.

The first fix gave that try only when no other host was left. Three stalled hosts then used up twelve timeouts before it, and 3 of about 300 starved runs passed the test's three minutes.

## Cost

A placement that is going to fail can take a few more timeouts. A stalled host that was only overtaken also counts as never having failed. So with no sound host to spare, one broken
write delayed a placement by 14 to 25 s, against at most 9 s before. A tester found that, and it was [fixed later](one-broken-write-ranked-after-stalled-hosts.md).

## Tests

`TestAHostThatWasOnlyOvertakenComesBeforeOneThatHasFailed`.
