# Five control nodes with new addresses had no way to a leader

**Found by** a tester, which is a model.

**How it showed.** All five came back on whole folders at new addresses. Each `control replace` failed at an old address (`all_controls_change_address`).

**Cause.** The command told the nodes at the addresses in their stored roster, and not at those where they had just answered it.

**Fix.** It tells them at both. A node that does not answer at its seat's address names the command to run.

**Tests.** `TestEveryNodeMovesAtOnce`.

## Cost

None.
