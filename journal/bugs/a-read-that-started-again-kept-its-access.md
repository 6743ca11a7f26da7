# A read that started again showed a later commit to someone who had lost access

**Found by** a tester, which is a model, in [the fix for listings and pages](a-squash-gave-a-listing-a-404.md) before that was released.

**How it showed.** A read waited for memory. Meanwhile its user was disabled, or the repository made private, and the owner committed and squashed. The read then answered 200 with the new commit's card and names, 3 times of 3.

**Cause.** The second try looked the branch up afresh, but kept the token check and the repository's row from the first. Downloads, which had started again for longer, did the same. So did a page that is run again for lack of memory.
Those two were shown only in tests: on a cluster the tester could not make them wait at the right step.

**Fix.** Whatever starts again checks the token and the access again first. That check also brings the gateway up to date, so the second try needs no special lookup.

**Tests.** `TestAReadThatStartsAgainIsRefusedIfItsAccessHasEnded`, `TestAPageThatStartsAgainIsRefusedIfItsAccessHasEnded` and `TestAPageThatIsRunAgainForMemoryChecksItsTokenAgain` each fail without it. The tester's script passes.

A read that only waits had [a like bug](a-waiting-read-outlasted-its-access.md).

## Cost

One more round trip to the leader for a request that starts again. Others do what they did.
