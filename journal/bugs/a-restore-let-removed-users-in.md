# A restore let removed users in, and followers deleted last copies

**Found by** a review, by a model. The manual warned of both.

**How it showed.** Tokens that were revoked after the backup worked again, as did removed members and disabled users. A follower went back to the backup's release, and deleted the files of the lost one.

**Fix.** A restore suspends every account until `granary reinstate`. The operator gets in with `granary admin-token`, whose token is newer than the suspension.
Before a pull destroys an older version, it asks whether the hub has ever had its commit, and sets it aside if not.

**Options.** Suspending only tokens would have let a removed member sign in at the provider and get a new one. Marking each token and membership takes more rows and says no more.
A 404 for the old commit does not show a loss, since a squash gives one too. A server that follows a branch which is squashed at every step would have kept every step.

**Cost.** One more request for each switch. A local folder asks while it fetches. A cache asks when it removes a snapshot, and keeps that if the hub does not answer.
Snapshots of a deleted repository are set aside too, if another takes its name.

**Left.** `--accept-loss` suspends nobody. It can take effect at a later restart, when no operator expects to be locked out.

**Tests.** `TestASuspendedAccountHasNoWayInUntilItIsReinstated`, `TestACacheSetsAsideTheFilesOfACommitThatTheHubNeverHad`, a case of `TestWhatAPullMayRemoveOrReplace`
and, in `test/e2e`, `TestARestoreLetsNobodyInAndDestroysNoLastCopy`.
