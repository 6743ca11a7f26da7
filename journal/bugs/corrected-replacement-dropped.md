# A replacement that corrected another was dropped

**Found by** a tester, which is a model.

**How it showed.** With no leader, `control replace` gave a seat a new name and a mistyped address, and a second one corrected that. Both said Done, and the seat kept the typo
(`corrected_replacement_dropped`).

**Cause.** Replacements were passed on to the next leader in any order, and one that came too early found nothing to replace. A roll call had the same mistake: it looked
replacements up by the roster's names, which the correction did not use.

**Fix.** A replacement is passed on only after those that it corrects, and for a roll call it is filed under the seat that it concerns. Folding the two into one was
rejected: a node that had heard only the first could pass that on sooner, and the folded one would then find nothing to replace.

**Tests.** `TestACorrectedReplacementCounts`.

## Cost

None.
