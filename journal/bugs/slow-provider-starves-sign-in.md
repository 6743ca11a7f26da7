# With a slow provider, sign-ins never finished

**Found by** a tester, which is a model.

**How it showed.** UserInfo took 5 s, and somebody created a repository every 3 s. The sign-in failed after 60 s and 14 calls, and the creations waited up to 3 s each.

**Cause.** The leader asked the provider at every proposal, and a change that arrived meanwhile overtook the sign-in. A try also ends after 4 s, which cancelled the call.

**Fix.** The provider is asked once for each sign-in. That call outlives the try, and its outcome is kept for a minute. The tester's case now makes one call.

## Cost

A few hundred bytes of the leader's memory, plus the groups, for each sign-in of the last minute.

## Tests

`TestTheProviderIsAskedOnceHoweverOftenASignInIsTried`.
