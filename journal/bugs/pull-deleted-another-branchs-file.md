# A pull deleted a file that came from another branch

**Found by** a tester, which is a model. A pull of an unchanged `main` deleted an adapter that `hf download` had brought from a branch, and that the hub had purged.

**Cause.** A file of any commit of the repository was the pull's to delete, because a rollback must remove a bad release's files and looks the same: see [the earlier rule](../what-a-pull-may-delete.md).

**Fix.** Both leave the folder, but only a file of this line is destroyed: one that a pull of the same branch, or the same series of releases, brought, or whose note names an ancestor. Any other is set aside, and the user is told.

| Rule | Verdict |
|---|---|
| Destroy only what came from ancestors | Not built. Every rollback of a tag and every squash would leave a copy of the weights on each server |
| Destroy whatever a pull brought | Not built. A pull can fetch the adapter too |
| Count each tag as a line of its own | Built first. A tester filled a disk with rollbacks, and with new tags after squashes. Tags and ids count as one line while the filter stays |
| Go only by ancestry for the lists of earlier releases, which have no lines | Built first. After a squash, every upgraded server kept a whole model. Their files count as this line's if the revision has the same family |

A file that a pull of another branch brought is destroyed too if the hub still serves it, which takes one request for each such file.
Bytes that are set aside already are not kept again, and an imported commit is an ancestor under its source's id too. The same tester found both gaps.

A later tester found two more ways to lose a last copy. The hub was asked by HEAD, which it answers for a lost file, so the first byte is read. And a tag can be on another branch, so between tags
a file with no successor needs the same proof as another branch's: `TestAFileThatIsListedButCannotBeReadIsNotServed`, `TestAnotherTagsAdapterThatTheHubHasLostIsSetAside`.

**Limit.** A file that has lost only a later bundle counts as served. Between tags, a file that is replaced, or whose whole folder goes, is deleted without asking, or releases would fill the disk.

**Cost.** What is set aside stays until the user deletes them. A pull into a folder asks once more, to learn whether its revision is a branch.
Asking for ancestors takes one request for each 1,000 commits, and is not needed while a server stays on one line.

**Test.** The cases "from another branch" of `TestWhatAPullMayRemoveOrReplace`, `TestGoingBackAndForthSetsAFileAsideOnce`, `TestReleasesDoNotPileUpInAFolder`.
