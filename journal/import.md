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

Finding the commit is not enough. Offline, the stock client looks for a 40-digit revision under that very name in its cache, where it
files a download under the id that the hub gave. So the hub answers with the id that it was asked for.
