# A pull did not keep an edited file in a cache that the newest stock client had filled

**Found by** a tester, which is a model.

**How it showed.** The pull repaired the file without a word, and the next `hf cache prune` deleted the edit.

**Cause.** That client's blob is a link to a file that repositories share. The pull followed the link to check the file, but took replacing a link for harmless.

**Fix.** The file is copied to `altered/`. A hard link would take no room, but Linux refuses one to another user's read-only file.

That fix failed every pull if the shared file had a bad sector, as a second tester, also a model, showed. A file that cannot be read is now left where it is, and only the link is replaced.

**Cost.** Repairing such a file needs room for that copy.

**Test.** `TestAnEditOfASharedBlobIsSetAside`, `TestASharedBlobThatCannotBeReadIsReplaced`, and the testers' scripts with the stock client.
