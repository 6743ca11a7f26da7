# A pull put zeros over the weights of a folder that had been moved aside

**Found by** a tester, which is a model. After `mv model model.bak` during a fetch, `model.bak` had only zeros, and the pull could exit 0 with the old release in `model`.

**Cause.** The pull published through an open folder, but filled and hashed its drafts by path. It checked the draft in the new folder, and published the empty one in the old.

**Fix.** Drafts are opened through the open folder. After locking, before publishing and after it, the pull checks that this folder and its lock file are still those at the path. If not, it deletes its drafts and starts again.
The lock file alone would not do, since `cp -al` shares it. Files in place are still read by path, since a cache's blobs can be links that leave the folder.

**Cost.** Each opening of a draft walks four more folders. A pull whose folder moves may fetch again.

**Test.** `TestAFolderThatIsMovedDuringAPullKeepsItsRevision`, `TestADraftIsFilledInItsOwnFolderAfterARename`.
