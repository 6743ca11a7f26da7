# Anybody could list an organisation's members

**Found by** a tester, which is a model.

**How it showed.** `list_organization_members` and `get_user_overview` gave names and roles to a user with no role in the organisation.

**Cause.** Only the operator API and the members page checked.

**Fix.** All use `Identity.SeesMembersOf`. A user's overview lists only the organisations whose members the caller may see, and an organisation's has `numUsers` only for those callers.

## Cost

A program that lists members needs a token with a role there, as the manual always said.

## Tests

`TestOnlyMembersLearnWhoIsInAnOrganisation`.
