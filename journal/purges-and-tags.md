# What a purge may take

`list_lfs_files` gave the ref to which a file was first pushed, and a purge took any file. A script that kept the newest
two checkpoints of `main` therefore purged a tagged release. `test/e2e/testdata/keep_two.py` shows it on the first release.

## What holds a file

| Choice | Why |
|---|---|
| A tag holds the files of its own commit, not of that commit's ancestors | History is linear, so one tag would otherwise keep every earlier checkpoint of a run for ever, and a squash does not help |
| The branch to which a file was pushed does not protect it | Runs keep `checkpoint-100/` and `checkpoint-200/` side by side, and the client's own example purges such files |
| Any other branch does | A script for `main` must not edit `stable`. An ordinary commit on that branch lifts the protection |
| An open pull request holds only what it adds | Merging needs nothing else, and any reader can open one, which would stop all cleanup |
| `ref` names the protector if there is one, and else where the file was pushed | Scripts filter on `ref == "main"`. Were it empty for files that only history has, they would free nothing |

A file that comes back to its first path on its own branch gets a new `pushedAt`, or a run that went back to older weights
would purge them. The first attempt renewed the date at every commit of the file. That was wrong: renaming a folder of
checkpoints, or sending it again, gave them all one date.

## Deciding it in the catalog's order

| Option | Cost | |
|---|---|---|
| The purge reads the trees | Up to 50,000 refs of 1,000,000 entries in one command | Not built |
| A second reference count, for tags | Tagging becomes a job of many steps, and existing tags need one too | Not built |
| Refuse if the repository changed at all since the gateway looked | A run that commits often would starve its own cleanup | Not built |
| Refuse if a ref was made, or one of these files committed, since the gateway looked | One more row read for each file | Built |

The gateway reads heads 1,000 at a time and pages 128 at a time, each page once however many refs share it. It reads no
history. In a trial with 10,000 commits, 1,001 tags and 20,000 files, it found the one old tag that held a file.

The other order matters as much: a tag made just after a purge would name a file that is gone. So once a repository has
had a purge, a new tag's tree is read too, and the catalog refuses the tag if another purge came in between. That refusal
is a 410, because `create_tag(exist_ok=True)` takes a 409 for success.

If a tag wins the race after the purge has made its commit on the branch, that commit stays. No bytes are lost by it.

## What the first version got wrong

- The commit that deletes the files named its parent, so 30 commits a second starved it. It now names each path with its SHA-256, and passes over those that have changed.
- What a pull request adds was judged by content, which missed a rename. It is now judged by path, at one cached query for each pull request that shares a listed file with its base.
- A regular file with a purged file's bytes was deleted too. Bytes are stored once, so it now protects them.
