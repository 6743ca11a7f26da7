# A follower's old patches and drafts filled its disk

**Found by** a model, as an independent tester.

**How it showed.** A release failed with "the disk is too full" while files took half of it. And after a rollback in mid-pull, a second copy of the weights stayed on a tmpfs, even once the follower had exited.

**Cause.** Patches for peers lay in nameless files that only the garbage collector closed. A spare that a pull had taken became a draft, and only a later pull removed drafts. After a rollback to the live commit there is none.

**Fix.** A follower closes those files once their swarm has ended, and all of them when a pull lacks room. It deletes drafts once the hub asks for neither their commit nor its preparation.

**Cost.** A server that is short of room stops serving its last patch. A release that is withdrawn and then repeated is fetched from its start.

**Tests.** `TestPatchesAreFreedOnceTheyAreNotServedOrTheirRoomIsNeeded`, and `TestAFollowerKeepsItsPreparationThroughARestartAndNothingOfAWithdrawnPull` in `test/e2e`.
