# A pull request's squash from before version 5 hid a change

**Found by** a tester, which is a model, from the cost listed for [the earlier fix](squashed-pull-request-hid-a-change.md).

**How it showed.** The fourth release replaced a file in a pull request and squashed that. After the upgrade, `curl -C -` by `refs/pr/1` exited 0 with half of each version.

**Cause.** Only from version 5 does such a squash record that the ref was reassigned, and the pull request's history does not show it.

**Fix.** The thread does show it: it lists more commits than the ref has above its base. That comparison is the tester's idea. `LastReassigned` then answers with the command that raised the cluster
to version 5, which that command now stores. Before the rise it answers with the first command, which refuses resumes but trusts every listing.

| Also considered | Problem |
|---|---|
| Always answer with the first command | An `HfFileSystem` that listed before the squash still reads across it |
| Take the first commit above the base for a possible squash | It misses a change that was taken back, and refuses too much |
| Look in the audit trail | Its entries expire and have no command numbers |
| Record every old squash at the rise | One command would read every pull request |

## Cost

One row. A read of a part by a pull request's ref may scan the thread. A thread with 2,000 events lists no more commits, so it counts as squashed, and `curl -C -` cannot resume by its ref.
An `HfFileSystem` that listed a squashed pull request before the rise must list it again. Until the rise, one that listed before the squash is not stopped.

## Tests

`TestSquashingAPullRequestBeforeVersion5HidesNoChange` in `internal/gateway/pinning`. On a real cluster that was upgraded from the fourth release, the resume is now refused.
What was left needed a cluster below version 5, which no longer serves.
