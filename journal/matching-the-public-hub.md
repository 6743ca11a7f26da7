# Matching the public Hub where its behaviour is unsafe

## Problem

The stock client's own tests expect things that, done as the public Hub does them, would break a promise or a repository.

| Expected | Option | Verdict |
|---|---|---|
| A branch named like a tag | The name means the branch | No. Any writer could change what a protected tag's name downloads. |
| | **The name keeps meaning the tag, as in git** | Built. A commit by the short name is refused, so nobody pushes to one thing and pulls another. |
| Squashing `refs/pr/N` | One commit with no parent | No. The base is then freed, and a merge would lose the deletions and bring back files that the target has deleted. |
| | **One commit on top of the base** | Built. It frees the same files, and fails the test that counts one commit. |
| A rule in `.gitattributes` for every large file | The hub adds one to each commit that needs it | Not built. Commits to a branch would race for that file, pull requests would conflict on it, and a resent commit would no longer be the same. |
| | **A wide default list** | Built. It has images, sound and `tokenizer.json`. A clone has pointers for other large files until `git lfs pull`. |

## Where names are checked

Paths are checked by the gateway, since the rules follow the clients and a change to the catalog's would need a cluster version.
A merge, a duplicate and an undo are not checked, so old files stay usable. Refs are checked by the catalog, since two
requests could otherwise make `exp` and `exp/lora` at once.

Names that only Windows or a file system that ignores case cannot hold are accepted: they work on the servers that pull.
