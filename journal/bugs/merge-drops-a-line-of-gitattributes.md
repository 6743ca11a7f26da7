# A merge dropped a user's line of `.gitattributes`

**Found by** a tester, which is a model.

**How it showed.** A pull request added `*.jsonl -text filter=lfs diff=lfs merge=lfs`, copied from a line that the hub had added. Main gained another rule meanwhile, and the merge succeeded without the line.

**Cause.** The hub knows its own lines by their form. A merge took one side's file and trusted that the other's lines of that form would be added again. The same dropped such a line of the target's.

**Fix.** From version 5 the merge takes over the lines of that form that the other side has gained. A conflict would have stopped every merge in which both sides add large files.

**Cost.** A rule for a file that its side has since deleted is kept too. If a side has gained over 8 KiB of such lines, only those with a `*` are taken over, so that merges cannot fill the file.

**Test.** `TestAMergeKeepsAUsersLineInTheFormOfAnAddedOne`.
