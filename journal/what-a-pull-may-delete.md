# What a pull may delete, and what may delete under a pull

## Whose file is it?

A pull into a local folder removed any file that came from some commit of the repository, whatever the filter or the branch, and replaced anything at a path
that it needed. It left a file that it did not know, so a copied `model.safetensors` stayed beside new shards, and `from_pretrained` loaded it
(`TestFromPretrainedGetsNoOldWeightsAfterAPull` shows that with `hf download`).

| Ours to remove or replace | Verdict |
|---|---|
| Only what came from the revision's ancestors | Not built. A rollback, and every update after a squash, would stop a whole fleet |
| Ancestors or descendants | Not built. An adapter's branch is a descendant of `main` |
| Anything whose bytes the hub still has | Not built. The adapter qualifies, and the hub may purge it tomorrow |
| Replace anything, but move it aside | Not built. Copies of weights pile up unseen, and an edit is undone with exit 0 |
| What a pull with this filter or none put there, or a download from an ancestor, and unwritten since | Built for the third release, and removed: see below |
| **What came from any commit that this repository has had, and is unwritten since** | Built. Only [a part of that](bugs/pull-deleted-another-branchs-file.md) is destroyed |

"Unwritten" cannot go by size, since weights that were trained and saved in place have the same size. Hashing every old file would double the reading of each update.
So the list of placed files holds each one's size and time, and only a file that differs from those is hashed. Rot keeps both and is repaired. Nothing tells a truncated or
overwritten file from the user's work. At first it stopped the pull, but the released manual promises that a second pull repairs a folder, and one stray
write would keep a server off every later release. So at a path that is ours, and only there, the pull replaces such a file and keeps a link to its bytes.

To find old weights that a loader would prefer, refusing every unknown file would be simplest, but folders hold logs and adapters. Names are put in families
instead: one name in any weights format or sharding. Unrelated names [came later](bugs/pull-left-old-weights.md).

A filtered pull into a cache could also fetch whatever the ref had, but `--include config.json` should not download 140 GB. Leaving the ref behind with exit 0
would make "finished" untrue. The third release failed if the ref would lose any file, so one `hf download` of a README stopped a follower for good.
Now unchanged files are hashed and linked into the new snapshot, and only lost weights stop a pull. Adding those files to the chosen ones would have been shorter,
but would have put that server into a swarm of its own. Counting every format as weights would have stopped a follower for an `optimizer.pt`, so other formats
count only where there is no safetensors or PyTorch model file.

### Any commit, and the repository's id

The third release spared downloads that were not from an ancestor, for the sake of an adapter from another branch. But a rollback looks the same: the bad release
is a descendant, or on a branch of its own. So its `chat_template.jinja` stayed, with exit 0, and loaders prefer that file. Nothing tells the two cases apart,
and a loader also picks up an adapter that it finds. The adapter now goes unless `--exclude` names it, and the list no longer records filters.

Resolving the noted commit would have needed no new route, but misses a bad release whose branch was deleted or squashed. The catalog already keeps every id that
a repository has had, so the hub is asked that. Below version 4 it cannot answer, and such a file is unknown until the upgrade ends.

The list was named after the repository, so a stale job that made a new repository under a freed name inherited the weights, and the next pull removed them.
It is now named after the id and the time of creation, since every hub numbers its repositories alike. Lists of earlier releases are not read:

| For an old list | Verdict |
|---|---|
| Adopt it at the first pull | Not built. That pull could be the one that removes the weights |
| Adopt it if the repository is older than the list | Not built. It compares two machines' clocks, and an older repository can be moved onto the name |
| **Go by the notes, which those pulls wrote too** | Built. The old files are hashed once. A file whose note a crash has lost is unknown |

## Beside `hf cache prune`

It deletes snapshots that have no ref, takes no lock, and deletes the repository's folder if no snapshot is left.

| Option | Verdict |
|---|---|
| Make the empty snapshot and its ref first, as `hf` does | Not built. An offline download of that commit would succeed with no files |
| Hold a ref to a missing snapshot, so that it skips the repository as corrupt | Only for the moment before the snapshot is renamed in. `hf cache ls` and `rm` skip it too |
| Hard links to the blobs that are reused | Not built. They go with the repository's folder |
| **Refs of our own on every snapshot during a pull, and on a commit that was pulled by id** | Built |

A pin that lasted for good would make pruning useless for those who deploy by id. So a process holds a lock on its pin, and a later pull drops those that nobody holds.
`hf cache rm` ignores refs, so a pull also looks at every file before and after it moves the ref, and a follower keeps looking.

The fault harness stops a pull at a random moment, runs one stock command whole, and lets the pull go on. Letting both run freely would need an excuse for every command
that decides before the pull ends and deletes after it.

## Room

A pull compares its need with `statfs` before it fetches. Reserving each file with `fallocate` would be exact, but would give up the blocks that XFS and Btrfs share with the
old version. So shared bytes are left out of the need where a trial clone works, and only a pull that has run out once must reserve everything.

At first every copied byte counted as shared, which had not been tried on a real file system. On XFS, 8 inserted bytes then filled the disk. A copy shares only whole blocks that
keep their alignment, on one file system, in a part that needs no fetch. The copy and the estimate now take those from one function, and `TestOnlySharedBlocksNeedNoRoom` runs on XFS.
Btrfs and quotas have not been tried.
