# An import deleted a `.gitattributes` before the large files that it covered

**Found by** a tester, which is a model, as another case of [an earlier bug](import-made-a-history-that-git-cannot-clone.md).

**How it showed.** The source had 1,100 pictures at a tag, and neither them nor a `.gitattributes` on `main`. Git could clone the source, and was refused its copy. With 900 pictures both worked.

**Cause.** Deletions were made in the order of their paths, 1,000 to a commit. So the rules went in the first commit, and some large files only in the second.

**Fix.** Rules are deleted after all other files. All changes of rules go in one commit if they fit, since a rule may move between two `.gitattributes` while its file stays.

**Cost.** At most one more commit for each revision. Histories that were imported earlier stay as they are.

**Test.** `TestRulesChangeTogetherAndAfterAllOtherDeletions` in `internal/client/importer`.
