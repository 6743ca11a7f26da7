# An organisation lost its last admin

**Found by** a tester, which is a model.

**How it showed.** The only admin made herself a writer, or left. No member could then manage the organisation.

**Cause.** Nothing checked for it.

**Fix.** `SetMember` refuses that unless another admin is left whose account is not disabled. The members page uses the same command.
Operators are not held to it, since they can always name an admin. Nor is a role that ends with a group: access must end when the provider says so.

## Cost

Version 5. The last admin must name a successor first.

## Tests

`TestTheLastAdminCannotStepDown`.
