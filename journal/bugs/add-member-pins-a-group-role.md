# Adding a member made a group's role permanent

**Found by** a tester, which is a model.

**How it showed.** `org add-member` without `--role`, for somebody who had `write` from a group, exited 0. She kept the role after leaving the group.
`org add-group` without `--role` raised a group from `read` to `write`.

**Cause.** `SetMember` let a repeat through when the role was already the one asked for, and then marked it as set by hand. The flag of `add-group` had a default.

**Fix.** Such a repeat now writes nothing. `add-group` without `--role` looks at the group's role first, and refuses if it is another.

We also tried making the members page ignore a form that saves the role which it showed. That lost the refusal for a member who had left meanwhile,
and it is an admin's explicit act, like `--role`. So that still sets the role by hand.

## Cost

Version 5. The check of `add-group` is in the command and not in the catalog, so two operators who add one group at the same instant can still overwrite each other.

## Tests

`TestAddingAMemberLeavesARoleToItsGroup`, and in `test/e2e` `TestOnlyTheProviderVouchesForPeopleAndOnlyForAWhile`.
