# An accepted loss was forgotten if the control nodes restarted while the empty ones caught up

**Found by** a tester, which is a model.

**How it showed.** Three folders were lost, and `--accept-loss` ran. One empty node received the catalog, and then all five were restarted. The command said that every repository
was private, and an outsider could download from one that the lost commits had made private. The long gap was skipped too.

**Cause.** Each roll call counted the empty folders anew, and only its own era knew of the loss. With two empty folders left, the next one saw none.

**Fix.** A node syncs the loss to its store before it takes part in the era, and later eras inherit it. Each leader looks for a gap with the era of the loss. If the catalog has none,
it makes everything private and leaves that gap.

A [stored replacement](replacement-is-forgotten-at-a-restart.md) was undone because an old folder could bring it back. This record is read only after the election is decided, so it allows none.
And the catalog never forgets a gap, so an old copy of the record does not undo a `republish`.

**What is left.** An election that an earlier release decides does not inherit the loss.

## Cost

One sync on each node for each loss. Each leader after a loss reads the list of gaps. If the era of a loss elects nobody and the operator then brings a lost folder back,
everything is made private although nothing was lost.

## Tests

`TestALossOutlivesItsEraAndAllowsNoElection`, `TestARollCallInheritsTheLatestLoss` and `TestAnAcceptedLossMakesEverythingPrivateOnce`.

## What a second tester found

It is a model too. If a loss never took effect, a folder from that time can bring its record back at a much later roll call, and everything turns private.
That is milder than the old bug, so the fix stays. `test/known/leads/unused_loss_returns.py` shows it.
The message for a loss below version 5 also lacked its "if", and has it now.

No fix was tried. A roll call would have to prove that a stored loss never took effect, from folders of which any may be old. A wrong proof would publish a private repository.
