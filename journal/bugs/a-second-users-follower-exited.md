# A second user's follower exited

**Found by** a model, as an independent tester.

**How it showed.** Two users shared a cache through a group, and followed one tag. The second follower exited at its start.

**Cause.** Both use one record of the snapshot, whose time says when it was last live. Only a file's owner may set its time.

**Fix.** A follower that may not set the time replaces the record with a copy of its own. If that fails too it goes on, since only the order in which snapshots go is at stake.

**Test.** `TestAFollowerReturnsToASnapshotThatAnotherUserRecorded`, which needs root.
