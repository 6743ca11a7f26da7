# A stranger's follower failed a private repository's first release

**Found by** a model, as an independent tester of [the fix that caused it](wait-ignored-followers-of-a-new-repository.md).

**How it showed.** A public repository was deleted and made again as a private one. Its first `--wait` failed for a follower whose user could not read it.

**Cause.** Followers of the name counted by their role in the earlier repository. So did those of a member who had since been removed, and of the new owner's members after a transfer.

**Fix.** Each gateway lists such followers by user. The one that asks looks up each user's role in the repository that has the name now (`countNamesakes`).
Those who cannot read it are left out, and those who can only because it is public are outsiders. If the lookup fails, the status is partial.
Leaving out only the earlier repository's outsiders would have been less code, but misses the other two cases.

**Cost.** While there are such followers, a status makes two reads of the catalog for each of their users.

**Test.** `TestFollowersOfANameCountByTheirRoleInTheRepositoryThatHasIt`.
