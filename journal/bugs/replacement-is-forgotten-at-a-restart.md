# A replacement that is made with no leader is forgotten at a restart (open)

**Found by** a tester, which is a model. `control replace` exits 0, and the nodes hold the change only in memory. If they all restart before they elect a leader, the operator must run it again. Nothing is lost.

## A fix that was undone

Each node synced the change to a file, and dropped it once it heard of a later term. That passed the script. A second tester then showed three bugs on five processes:

1. **A confirmed commit was lost.** A node came back on an old folder whose file said that control-4 was gone, and a new `replace` renewed that entry. The others elected without control-4, which alone had the last commit.
2. A node that returned made a replacement again that the operator had taken back, and unseated a sound voter.
3. One frozen disk held the command for two minutes, and the later nodes were never told.

All three were mended. But by the code, an old folder's file still counted if no node that answered had seen a later term. Two bad folders are within the promise, so that was a way to lose a commit,
in exchange for sparing the operator one command. We undid both changes.

The trouble is that "this node is gone" is true only at a time, and a folder that comes back cannot tell how old it is. A fix must bind the file to one outage by something that an old copy lacks.

## Tests

`test/known/storage/replacement_is_forgotten.py`, which is expected to fail.
