# One nested `.gitattributes` made a clone list every folder for every commit

**Found by** a tester, which is a model, in [the check of earlier commits](git-checkout-of-an-earlier-commit.md).

**How it showed.** A clone of 100 commits and 1,000 folders was stopped unfinished after minutes. Without that file it took seconds.

**Cause.** A tree with rules of its own got the exact check, which starts afresh whenever the root's rules change. Each new large file with an unusual name changes them.

**Fix.** Such an ancestor is checked under the root's rules without the lines that commits have added, and the catalog's word is taken for the root's filters. Only if that finds a flaw does the exact check decide.

## Cost

One more pass over the tree. A history in which only the added lines prevent a flaw is still slow.

## Tests

`TestNestedRulesDoNotMakeEveryAncestorListEveryFolder` in `internal/gateway/gitfetch` counts the listings.
