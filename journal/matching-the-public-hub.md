# Matching the public Hub where its behaviour is unsafe

## Problem

The stock client's own tests expect things that, done as the public Hub does them, would break a promise or a repository.

| Expected | Option | Verdict |
|---|---|---|
| A branch named like a tag | The name means the branch | No. Any writer could change what a protected tag's name downloads. |
| | **The name keeps meaning the tag, as in git** | Built. A commit by the short name is refused, so nobody pushes to one thing and pulls another. |
| Squashing `refs/pr/N` | One commit with no parent | No. The base is then freed, and a merge would lose the deletions and bring back files that the target has deleted. |
| | **One commit on top of the base** | Built. It frees the same files, and fails the test that counts one commit. |

## How much of the suite passes

Of the tests in `huggingface_hub` 2.9's own suite, 323 in 14 files on repositories, transfers and discussions need a hub and none of the
public one's data. Granary passed 262. Another 42 need features that get a 501. The other 19 meet [the listed differences](../docs/hub-api.md#how-it-differs-from-the-public-hub)
or the rules for purging, or expect an organisation to be private by default.

## Where names are checked

Paths are checked by the gateway, since the rules follow the clients and a change to the catalog's would need a cluster version.
A merge, a duplicate and an undo are not checked, so old files stay usable. Refs are checked by the catalog, since two
requests could otherwise make `exp` and `exp/lora` at once.

Names that only Windows or a file system that ignores case cannot hold are accepted: they work on the servers that pull.
