# An older sign-in brought a lost role back

**Found by** a tester, which is a model.

**How it showed.** A sign-in got its code while Alice was in `leads`. She was moved to `guests` and signed in elsewhere. The first browser then finished, and she was an admin again.

**Cause.** Roles were set by whichever sign-in finished last.

**Fix.** The browser carries the number of the catalog's latest command to the provider and back. If another sign-in of that person has ended since,
and this one would change their groups, it is refused. Signing in again then gives the present groups.

| Option | Why not |
|---|---|
| Prefer UserInfo's groups | Many providers leave an empty list out, and some answer from the token |
| Order by the ID token's `iat` | A provider may read the groups when it issues the code, and date the token when the code is redeemed |
| Let the late one in, and leave the roles | It may be the one with the newer groups |

The person could forge that number, but gains nothing: they could as well have left out the second sign-in.

## Cost

Version 5: one field and one row for each user. Beginning a sign-in now needs the catalog, as ending one did.

## Tests

`TestASignInThatAnotherHasOvertakenChangesNoRole`, and in `test/e2e` `TestOnlyTheProviderVouchesForPeopleAndOnlyForAWhile`.
