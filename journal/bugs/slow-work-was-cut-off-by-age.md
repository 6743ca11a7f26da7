# A repair that needed over 30 minutes never ended, nor a rescue that needed over 5

**Found by** the model that fixed [the deadlines on slow links](slow-links-missed-every-deadline.md), from the code.

**How it showed.** With every host at 20 kB/s, the clocks of all control nodes were moved on by 40 minutes during a repair. The shard that it wrote was thrown away, and the repair began again.
On links so slow that each try takes that long, none would count.

**Cause.** The leader closed each attempt at the age of 30 minutes, and gave each rescue 5 minutes, however well they were getting on.

**Fix.** A stager's polls name the attempts that have moved bytes since the last, and a rescue reports its own. An old attempt is closed only once it has moved none for 5 minutes. A new leader
listens for a minute before it closes a stager's. A rescue ends when it has moved only a trickle for 5 minutes. The stager's own limit on a job, which stretches on a slow fleet, still bounds it.

**What would not have worked.** Also leaving a moving job with its stager when it is overdue. One stager with a bad link could then keep an urgent repair for hours. So another still gets it too,
and the first result counts.

## Cost

Rescues run one at a time, and `fsck` waits for them, so a slow one now holds up the others and `fsck` for as long as it takes. A poll has one more field, which an older leader ignores.

## Tests

`TestAnOldAttemptStaysOpenWhileItMovesBytes`, `TestAPollNamesAnAttemptOnlyIfItHasMovedBytesSinceTheLast` and `TestAPlacementReportsItsProgress`.
The rescue's limit is that of `TestATrickleIsAStallAndASlowLinkIsNot`. No test runs a rescue for 5 minutes.

## Left

`test/known/catalog/slow_rescue_holds_up_others.py` shows the cost. No fix was tried: each rescue holds a whole bundle in the leader's memory, so running several needs a budget.
And an `fsck` that did not wait would call a file lost that is on its way back.
