# A replaced bundle threw away what a check had fetched

**Found by** CI. `TestNextPushIsCheckedFromIdleStaging` failed now and then: the hosts sent 1.46 times the checkpoint for a cold push, against a limit of 1.3.

**Wrong guesses.** Earlier failures of such tests were put down to spare reads, which do explain some. This run had hardly any. We then suspected gaps in kept copies, since
checks counted bad copies. Those were staged copies that had been freed, and cost 0.02.

**Cause.** A leg of the check fetches its bundles side by side. The push's own small bundle was replaced by its patch just then, so its fetch failed, and that cancelled the others.
The next try fetched them all again, up to 64 MiB. With a log line for each fetch, two of twelve runs showed it, and those were the two with an excess.

**Fix.** A bundle that is gone no longer cancels the other fetches. They reach the stager's shelf, where the next try finds them.

**Test.** `TestAReplacedBundleCostsNoOtherFetchOfItsLeg` fails without the fix. The end-to-end test is unchanged.
