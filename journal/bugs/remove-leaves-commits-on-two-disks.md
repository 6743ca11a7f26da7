# `control remove` left acknowledged commits on two disks

**Found by** a tester, which is a model.

**How it showed.** Two control nodes had full disks, and one of the other three was removed. The command succeeded, every change then hung, and
two crashes lost a commit.

**Cause.** The guard counted every voter that answered heartbeats, whether or not it had the log.

**Fix.** A removal, and the replacement of a node that is sound, need a quorum of the remaining voters to have room and to hold all that was committed
when the command arrived. The leader waits up to 2 s for them, since under load two voters are always a little behind.

Applying that to every change was rejected: replacing a dead or full node, or adding one, is the way out of that very state.

**Cost.** A change of members can take 2 s longer while a voter is full or behind.

**Test.** `TestNoChangeOfMembersLeavesCommitsOnTwoDisks`, with full and with hung disks.
