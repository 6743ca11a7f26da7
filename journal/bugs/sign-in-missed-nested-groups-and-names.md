# Sign-in failed for nested claims, and for a name with no Latin letters

**Found by** a tester, which is a model.

**How it showed.** With `--oidc-groups-claim realm_access.roles`, every newcomer was told that they were in no group. A newcomer called 张伟 was told that "" is not a valid name.

**Cause.** The claim was looked up only at the top. A name lost every character that an account's name cannot have, and nothing took its place.

**Fix.** If no claim has the exact name, a dot leads into an object. The exact name comes first, because some providers name a claim by a URL.
A name whose letters would all be dropped gives way to the email's, and then to `user-` and a hash of the subject. Accounts are still matched by issuer and subject alone, and a name that is taken is still refused.

**Not changed.** A provider that refuses UserInfo still signs nobody in. Going on with the ID token alone was rejected: a refusal is also how a provider says that it has ended
that access. Whoever holds a gateway's key could then use an ID token without its access token, or after its revocation.

**Cost.** A person who has an unlinked account and such a name now gets a second account, as anyone does whose name at the provider differs.
A control node of version 4 finds no nested groups, so name such a claim only after all are upgraded.

**Tests.** `TestGroupsAreFoundInANestedClaim` and `TestANameWithNoLatinLettersIsPassedOver` in `internal/signin`.
