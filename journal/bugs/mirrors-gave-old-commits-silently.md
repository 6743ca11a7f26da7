# Mirrors gave old commits with no warning

Independent testers, which are models, found two ways. `granary pull` exited 0 with the old weights while a refresh took over 2 s. And a mirror of another Granary hub's mirror stayed old for good.

## Cause

A mirror that is behind says so in a header, which only the stock client read. The second mirror took each such answer for a check that had just succeeded.

## Fix

Our own clients ask to wait for the refresh, and print the warning if the upstream cannot be reached. A mirror whose upstream gives that warning records the upstream's time of checking, not its own, and warns too.

## Cost

A pull waits for the whole import, or up to 10 s for an upstream that is down. A mirror whose upstream is behind asks it again every 30 s while it is read.
It still cannot make that hub refresh, since it sends no token.

## Test

`TestAMirrorNeverGivesAnOldCommitWithoutAWord` in `test/e2e`.
