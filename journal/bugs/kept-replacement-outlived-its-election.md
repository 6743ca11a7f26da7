# A kept replacement outlived its election

**Found by** a tester, which is a model, in [the fix that keeps replacements in a file](replacement-was-forgotten-at-a-restart.md).

**How it showed.** In three ways, on five processes.

1. A node came back on an old folder that said control-4 was gone. The operator replaced control-3 before the others had started. They then elected without
   control-4, which alone still had the last commit, and its file was not found.
2. A node went down with `replace control-4 control-5=ADDR` in its file. The operator took that back, and control-4 voted again. When the node returned, control-4 lost its seat.
3. With one waiting node's disk frozen, `control replace` failed after two minutes, and had not told the nodes after it.

**Cause.** A new declaration made the loaded ones count as new, so no later term dropped them. Loaded changes were passed on to any leader, however late.
And the command told the nodes in turn, which had been harmless while none of them touched its disk.

**Fix.** What this run was told is kept apart, and only that is left when a later term shows. The file counts only in a roll call. The command tells all nodes at once, and waits 30 s at most.

**What would not have worked.** A term cannot outdate a change that is meant for the next leader, whose term is always later.

## Cost

If every node that took a replacement restarts, and the others elect a leader as if it had not been made, the operator must make it again. `control status` then shows the old member.

## Tests

`TestANewDeclarationDoesNotRenewAnOldFoldersOwn`, `TestAReplacementIsNotPassedOnAfterARestart` and `TestAHungDiskDoesNotKeepAReplacementFromTheOthers`.
