# `release --wait` counted a replaced server twice

**Found by** a model, as an independent tester of [the fix that caused it](wait-ignored-followers-of-a-new-repository.md).

**How it showed.** A repository was made again, and its follower took the new release. That was then stopped with SIGTERM and started on an empty cache.
For ten minutes `--wait` failed for "a follower of an earlier repository".

**Cause.** The new repository forgot the stopped process once its successor reported. The earlier repository still had it, not stopped, so it was awaited again.

**Fix.** Once a process or its restart has reported to one repository, others of that name forget it (`leaveNamesakes`). An index by name keeps that from going over all followers.
If it was killed and its successor is on another disk or boot, the status is partial, as within one repository.

**Tests.** `TestFollowersOfANameCountForTheRepositoryThatHasIt` and `TestAFollowerOfANamesakeThatMayBeASilentCloneMakesAStatusPartial`.
