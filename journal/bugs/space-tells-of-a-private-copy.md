# `granary space` told when a stranger stored the same file

**Found by** a tester, which is a model.

**How it showed.** Bob's `freed_bytes` fell to 0 when Alice pushed the same file to a private repository. `retain --dry-run` has the same figure, and so has the answer to a purge or a squash.

**Cause.** It counted every repository's references.

**Fix.** For all but operators, `space` counts only the owner's repositories and public ones, and a dry run only those that the caller can read.
A purge or a squash reads its figure from reference counts, which know no owners, so it now gives that only to operators.
Hiding every figure would have been simpler, but owners need one to choose what to delete.

## Cost

The figure is too high by what others keep in private. The leader's count makes both sets of figures in its one pass.
While the leader runs the fourth release, only operators get the figure of `space`.

## Tests

`TestAnOwnersFiguresTellNothingOfOthersPrivateFiles` and `TestAPurgeTellsNoOrdinaryUserWhetherOthersHaveTheFile`.
