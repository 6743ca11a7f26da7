# A pull deleted the user's files through a link

**Found by** a tester, which is a model. After `ln -s keep checkpoint-100`, a pull of an unchanged `main` deleted `keep/model.safetensors`.

**Cause.** `Lstat` follows links in every part of a path but the last. And the list of the pull's own files kept entries for files that it had removed.

**Fix.** A path that leads through a link has no file of the pull's, and the folders of the new files are checked again before the switch. After a switch the list forgets what left.
That also saves a copy that the user puts back at the old path, which was deleted with no link at all.

**Cost.** One more synced write of the list for each update.

**Test.** `TestAPullChangesNothingThroughALink`, and the cases "that was put back" of `TestWhatAPullMayRemoveOrReplace`.
