# A replacement made with no leader was forgotten at a restart

**Found by** a tester, which is a model.

**How it showed.** `control replace` said Done while the nodes waited for an election. They restarted, and waited for the replaced machine again (`replacement_is_forgotten`).

**Cause.** With no leader there is no log to put it in, and the nodes kept it only in memory.

**Fix.** Each node syncs it to the file `replacements` before it answers, and deletes that once there is a leader. A folder may come back long afterwards, so a node
drops what it has loaded for the roll call if any member's log has a later term.

`--accept-loss` is not kept, and the command says so. An old folder that was the only one left would otherwise give up later commits with nobody asked.

## Cost

One small file, which earlier releases ignore. The command fails if no node can write it.

## Tests

`TestAReplacementOutlivesARestart` and `TestAnOldFoldersDeclarationsDoNotCountInALaterElection`.
