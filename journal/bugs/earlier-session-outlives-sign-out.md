# A browser's earlier session outlived a sign-out

**Found by** a tester, which is a model.

**How it showed.** After two sign-ins and a sign-out, the first session's token still worked.

**Cause.** A sign-in replaced the cookie and left the token.

**Fix.** Whatever replaces the cookie ends the session that was in it. A token that the person pasted is not a session, and stays.

## Cost

One more command for a sign-in that replaces another.

## Tests

In `test/e2e`, `TestOnlyTheProviderVouchesForPeopleAndOnlyForAWhile`.
