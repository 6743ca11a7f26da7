# A former member could fail every `release --wait`

**Found by** a model, as an independent tester of [the fix that caused it](wait-ignored-followers-of-a-new-repository.md).

**How it showed.** A removed member sent reports with `prepares` and `stopped`. The hub refused them, yet their follower was never gone.

**Cause.** A refused stop was stored whole, as if just heard. With `prepares` it went to the preparing row, and only the live one says whether a process was stopped.

**Fix.** A refused stop only marks the process as stopped, or forgets one that has no live row (`putLateStop`). It is no sign of life.

**Test.** `TestARefusedReportOnlyStopsAFollower`.
