# Importing, and the source's commit ids

## Who moves the bytes

| Option | Verdict |
|---|---|
| A gateway fetches from the source | Not built. The hub would call an address that a client gave it, and hold the source's token. |
| Download to disk, then `hf upload` | Not built. It needs a disk as large as the checkpoint, and Python. |
| **The command fetches ranges and sends them as LFS parts** | Built. The hub chunks, deduplicates and checks the SHA-256, as for any LFS upload. |

The price is that a changed file crosses to the hub whole. It has to come whole from the source anyway.

## Commit ids

| Option | Verdict |
|---|---|
| Rebuild the source's commits exactly | Not built. It needs their whole history by git, and merges, which the catalog lacks. |
| Store the source's id as the commit's own | Not built. `git clone` would fail its checks. |
| A table of aliases | Not built. It would need rules of its own for squashes, purges, retention, duplicates and removal. |
| **A tag `imported/ID`, which a lookup falls back to** | Built. Tags have all those rules, and it doubles as the record of what is done. |

The tag alone let any writer give an id other files: after a squash, or by deleting the tag and making it again. Both exited 0 in the stock client.

| Option | Verdict |
|---|---|
| Have the importer prove the id, with the commit's git object | Not built. The Hub's API does not give it, and no tag that is already stored has one. |
| Forbid deleting the tag | Not built. Its files could never be freed, and a squashed id would still be free to claim. |
| Remember ids in the repository alone | Not enough. A duplicate, or a new repository of the same name, starts with no memory. |
| Remember every id for the whole hub | Not built. A stranger could claim a public model's id, and stop everyone's import of it. |
| **Remember the hub's own ids for the hub, and imported ones for the repository and its owner** | Built. It costs two rows for each commit, and one of them stays for ever. |

An id stands for git's tree id and the files' size. The catalog's own page ids would not do, since they differ when the same files are imported again.
The same rows stop a branch named after the start of a squashed id. A name of five or six digits alone is still taken for a step's number.

A duplicate or a new repository of the same name could still name a branch after the start of an old id, and all clients exited 0 with its files.

| Option | Verdict |
|---|---|
| Refuse every name of seven or more hex digits | Not built. Steps, dates and the training code's git hash are such names. |
| Compare with every id on the hub, or of the owner | Not built. Seven digits have 268 million values, so a billion commits take 98% of them, and each refusal tells of somebody's commit. |
| Copy the old repository's ids to the new one | Not built. Creating or moving a repository would no longer be one bounded step. |
| **List a repository's forebears, and look in their ids** | Built. They are the last 256 that had each of its names, and those that it was copied from. A deleted repository's ids now stay too. |

A forebear counts only as it was when it gave up the name or was copied, and a private one only for its own owner. A ref is compared by its first seven digits, since
a writer could otherwise find a whole id one digit at a time. Of version 2, the trail tells which repositories had a name. Its duplicates are not traced to their sources.

What version 2 left is listed in steps after the upgrade: commits, those that an undo can bring back, the audit trail, and then the tags. The trail is the only
record of a squash that is past its grace. An id that is in none of these cannot be told from another hub's, and its first tag is believed.
For that reason a later run compares each existing tag with the source, where it used to take the tag as proof.

Finding the commit is not enough. Offline, the stock client looks for a 40-digit revision under that very name in its cache, where it
files a download under the id that the hub gave. So the hub answers with the id that it was asked for.

## When an `imported/` tag has been deleted

The next run copies that commit again, under a new id. It then took the source's tag, which still named the first copy, for somebody else's, and likewise a branch that was there.
A tag is now judged by its files. A branch is the import's if its head has the summary that an import of this source writes.

## Moving a branch

The importer looked at a branch and then overwrote it, which dropped a commit that landed in between. The request now names the commit that was looked at,
and the catalog's step compares it. A branch that was absent is created without `overwrite`, for the same reason.
