# A replaced control machine stood in for its successor in an election

**Found by** a tester, which is a model.

**How it showed.** A node was replaced under its name at a new address, and took a commit with two others. Those two lost their disks in a power cut, and the
old machine booted before the new one. The hub elected a leader without the commit (`old_machine_stands_in`).

**Cause.** In a roll call a node answered for its own name without a call, whatever address the members had for it. So the old machine counted itself as its
successor and started an era. A node whose key file still had the old address asked there, and took a seat in that era.

**Fix.** A node asks for its own report at the member's address, like any other. A seat is taken only from a node that answers at its own seat's address, because an old
machine may also have an old release. The old machine says that its seat is elsewhere.

Comparing the member's address with the one in the node's key file was rejected: a tool that edits every key file also edits the old machine's.

**Tests.** `TestAReplacedMachineDoesNotAnswerForItsSuccessor` and `TestOnlyTheMemberAtItsAddressGivesASeat`.

## Cost

One more call in each round of questions while there is no leader. A control node must reach its own address, as a leader already had to.
