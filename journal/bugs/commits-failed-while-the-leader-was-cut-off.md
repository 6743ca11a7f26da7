# Commits failed while the leader was cut off from the stagers

**Found by** a tester, which is a model, in a record of requests under load.

**How it showed.** The leader lost its route to the stagers. In the seconds before it handed over, 19 of 134 stock pushes got a 503 at once, which said that a bundle was short of copies.

**Cause.** [A commit counts no copy on a stager that is down](commit-counts-its-own-dead-stagers.md), and the gateway then stages the bundle again. But the gateway did reach those stagers,
so it wrote to them again, and used up the commit's four tries in a third of a second.

**Fix.** If the new copies do not count either, the gateway waits until they do, the bundle is placed, or three stagers are up to take other copies.

## Cost

One more query for each bundle that is staged again. Such a commit waits for up to 20 minutes a try, as an upload does without three stagers.

**Test.** `TestACommitWaitsWhileOnlyTheLeaderCannotReachTheStagers`. On a cluster, all 195 pushes then succeeded.
