# A check that could not read its bundle asked for another check

**Found by** a tester, which is a model, from a lead in the code.

**How it showed.** Of 30 hosts, 25 answered the leader and refused the stagers' reads. Three failed downloads led to 56 checks and 20,000 requests in 30 s, and the checks were still going on.

**Cause.** A read that fails has all its shards checked, and a check reads the bundle too. If its report reached the leader after its result, the leader queued a new check.

**Fix.** A check's own read makes no such report. Eight failed downloads now lead to 24 checks, which is one for each bundle by each of three stagers.

## Cost

A check of a few shards that cannot read the bundle no longer has the other shards checked. The next reader or audit does.

**Test.** `TestAFailedReadForACheckAsksForNoOtherCheck`.
