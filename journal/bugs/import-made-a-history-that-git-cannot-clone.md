# An import made a history that git could not clone

**Found by** a tester, which is a model, in [the check of earlier commits](git-checkout-of-an-earlier-commit.md).

**How it showed.** Forty shards were large at a tag and regular on `main`. The source could be cloned, and its copy could not, even with `--single-branch`.

**Cause.** The step from the tag to `main` took two commits. The first had the new `.gitattributes` beside large files that it no longer covered.

**Fix.** A large file that turns into a regular one is deleted before the rules change. The tester's first try, with `main` the later of two commits, showed nothing: a file with a rule stays large when it shrinks.

## Cost

Such a file counts twice towards a commit's 1,000 changes. Histories that were imported earlier stay as they are.

## Tests

`TestALargeFileThatTurnsRegularGoesBeforeItsRuleDoes` in `internal/client/importer`.
