# Strangers saw an owner's protections and retention rule

**Found by** a tester, which is a model.

**How it showed.** `protect list` and `retain` refused a stranger who named an owner. For one of its public repositories they answered, with the owner's own patterns and default rule.

**Cause.** For a repository they asked only for the right to read it.

**Fix.** They also ask for a role in its owner, or for an operator.

## Cost

A reader of a public repository who is no member can no longer see its rule or its patterns.

## Tests

`TestAStrangerSeesNoSettingsThroughAPublicRepository`.
