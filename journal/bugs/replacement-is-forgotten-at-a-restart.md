# A replacement that is made with no leader is forgotten at a restart

**Found by** a tester, which is a model. `control replace` exited 0, and the nodes held the change only in memory. If they all restarted before they elected a leader, it was gone, and nothing had said so. No data is lost.

## A fix that was undone

Each node synced the change to a file, and dropped it once it heard of a later term. That passed the script. A second tester then showed three bugs on five processes:

1. **A confirmed commit was lost.** A node came back on an old folder whose file said that control-4 was gone, and a new `replace` renewed that entry. The others elected without control-4, which alone had the last commit.
2. A node that returned made a replacement again that the operator had taken back, and unseated a sound voter.
3. One frozen disk held the command for two minutes, and the later nodes were never told.

All three were mended. But by the code, an old folder's file still counted if no node that answered had seen a later term. Two bad folders are within the promise, so that was a way to lose a commit,
in exchange for sparing the operator one command. We undid both changes.

The trouble is that "this node is gone" is true only at a time, and a folder that comes back cannot tell how old it is. A fix must bind the file to one outage by something that an old copy lacks.

## The fix

The wrong answer was the exit 0. The nodes still keep the change only in memory. The command now waits up to 20 s for an election and gives the change to the leader, which
answers once the list of members is committed. Otherwise it fails, and says what the nodes still wait for and that they forget the change at a restart.

Two such commands at once could also overwrite each other's note on a node. They no longer can.

## Cost

If an election needs several replacements, as when all five nodes have moved, each command but the last takes 20 s and exits 1. The notes count all the same.
Two tests that took exit 0 for "noted" accept that failure for every change but the last, which must succeed.

## Tests

`TestAReplacementSucceedsOnlyOnceItIsCommitted`.
