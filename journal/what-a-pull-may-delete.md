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
| **What a pull with this filter or none put there, or a download from an ancestor, and unwritten since** | Built |

"Unwritten" cannot go by size, since weights that were trained and saved in place have the same size. Hashing every old file would double the reading of each update.
So the list of placed files holds each one's size and time, and only a file that differs from those is hashed. Rot keeps both and is repaired. A truncated or
overwritten file used to be repaired too, and now stops the pull, because nothing tells it from the user's work.

To find old weights that a loader would prefer, refusing every unknown file would be simplest, but folders hold logs and adapters. Names are put in families
instead: one name in any weights format or sharding. A loader that reads every `*.safetensors` can still meet a file of an unrelated name.

A filtered pull into a cache could also fetch whatever the ref had. It fails instead, since `--include config.json` should not download 140 GB.
Leaving the ref behind with exit 0 would make "finished" untrue.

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
old version. So copied bytes are left out of the need where a trial clone works, and only a pull that has run out once must reserve everything. Neither that discount nor
a quota has been tried on a real file system.
