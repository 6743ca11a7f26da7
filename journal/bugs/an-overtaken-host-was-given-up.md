# A placement gave up a sound host that had only been overtaken

**Found by** CI on an overloaded machine, as a failure of `TestReceiptCountsOnlyOnceItsShardIsReadBack`. It came back once in 96 runs that shared two cores.

**How it showed.** With exactly 30 sound hosts among 39, a placement ended with "too few hosts take shards". In a cluster the job is tried again, so this cost time and no data.

**Cause.** A send that a spare overtakes uses up one of its host's four tries. A sound host lost four races, and was then left out although it had never failed.

**Fix.** When no other host is left, those that never failed get one more try. Not counting such sends at all would let four stalled hosts take turns for ever.

## Cost

A placement that is going to fail can take one more timeout.

## Tests

`TestAHostThatWasOnlyOvertakenGetsALastTry`.
