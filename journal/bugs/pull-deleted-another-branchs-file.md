# A pull deleted a file that came from another branch

**Found by** a tester, which is a model. A pull of an unchanged `main` deleted an adapter that `hf download` had brought from a branch, and that the hub had purged.

**Cause.** A file of any commit of the repository was the pull's to delete, because a rollback must remove a bad release's files and looks the same: see [the earlier rule](../what-a-pull-may-delete.md).

**Fix.** Both leave the folder, but only a file of this line is destroyed: one that a pull of the same branch or tag brought, or whose note names an ancestor. Any other is set aside, and the user is told.

| Rule | Verdict |
|---|---|
| Destroy only what came from ancestors | Not built. Every rollback of a tag and every squash would leave a copy of the weights on each server |
| Destroy whatever a pull brought | Not built. A pull can fetch the adapter too |
| Count each commit id as a line of its own | Not built. A fleet that deploys by id would fill its disks after squashes. Ids count as one line while the filter stays |

**Cost.** Going back from one tag to another, or to another branch, keeps the files that leave until the user deletes them. Lists of earlier releases have no lines, so the first update goes by ancestry.
Asking for ancestors takes one request for each 1,000 commits, and is not needed while a server stays on one line.

**Test.** The cases "from another branch" of `TestWhatAPullMayRemoveOrReplace`.
