# A follower removed snapshots that were in use, and kept others that were not

**Found by** models, as independent testers.

| How it showed | Cause |
|---|---|
| Of two followers of a tag in one cache, one removed what the other's `--exec` had last loaded | They shared one record of that |
| A canary's follower removed a snapshot that prod's had rolled back to | A switch to a snapshot that the process had checked before did not claim it again |
| A restart deleted the prepared revision. So did one in a `--local-dir`, which was found by reading | The first pull trimmed, and deleted drafts, before anything looked at what was to be prepared |
| After three failed reloads on a disk for four, the release that would mend them could not arrive | Every snapshot since the last good reload stayed, whatever the need |
| `--keep` never removed weights if `hf` had fetched `config.json` during their pull | A snapshot was claimed whole or not at all |

**Fix.** `folder/inuse.go` has the one rule. Each server has its own record of what it has loaded and has been given since, and every pull of that follower reads all of them. The loaded and the latest always stay.
The others, and those of a stopped follower, go only as a last resort on a full disk, and only if the kernel says that nobody has their files open. Every switch claims the links that followers made, one by one. A pull knows which commit is to be prepared.

A server with no record starts from what earlier releases wrote, so an upgrade forgets nothing.

| Considered | Why not |
|---|---|
| A record for each name and command | Each new pod name or edited command would leave one that holds a snapshot for ever. So a pull takes over a vacant record |
| Going only by open files | A server that has copied its weights to a GPU has closed them, and needs them at its next start |

**Cost.** A server whose follower has stopped for good keeps its snapshots until a disk is full. One whose failed reload did take effect, and that has closed the files, can lose them then.
A quick rollback syncs two more small files. Followers of an earlier release do not read the new records.

**Tests.** Those in `folder/inuse_test.go`, `folder/trim_test.go` and `test/e2e/inuse_test.go`.
`TestSnapshotsThatMayBeInUseOutlastFailedReloadsARollbackAndAFullDisk` has the same expectations, but its full disk is now one that is short of the last resort.
