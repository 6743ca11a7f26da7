# Running an interrupted purge again did not mend its branches

**Found by** a tester, which is a model.

**How it showed.** A purge was to delete 20,000 paths from each of four branches, and its gateway was killed after the first commit. The leader purged the files, and the other branches
kept paths that answered 410, so their snapshots failed. The rerun succeeded and changed nothing.

**Cause.** The commits that do not fit into `BeginPurge` are known only to the gateway. The rerun left out the files that were gone already, and so never looked for their paths.

**Fix.** With `rewrite_history=True`, a purge also deletes from every branch those of its files that were gone already. The catalog confirms in the same command that each is still gone.
The paths join the change of the purge that took the file, so one undo still brings back everything.

| Also considered | Problem |
|---|---|
| Store the paths with the doomed files, for the leader | They are the very paths that did not fit into the command |
| Send them as the rerun's own | The first purge's undo would miss them. An undo between the search and the commit would lose a readable file's path |
| Derive the purge's request number from its files | A later purge of the same files would join the earlier change, whose grace ends sooner |

## Cost

A purge that names files which are gone reads the branches' trees once more. It also deletes paths that a purge with `rewrite_history=False` had left.
The branches stay broken until the rerun, which needs the first run's list, since `list_lfs_files` omits purged files. Without that, delete the paths in a commit, or undo the purge.

## Tests

`TestARerunDeletesThePathsThatAPurgeLeft` and `TestARerunLeavesAFileThatComesBackMeanwhile` in `internal/gateway/purge`. On a real cluster with a killed gateway, the rerun now mends all four branches.
