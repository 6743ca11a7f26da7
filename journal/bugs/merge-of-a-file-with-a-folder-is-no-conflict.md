# A merge of a file with a folder got a 400

**Found by** a tester, which is a model, four times in a random test.

**How it showed.** One side made a file and the other a folder of the same name. The pull request listed no conflict, and its merge got a 400 in place of a 409.

**Cause.** Conflicts were sought by comparing files at equal paths, and a folder counted as no file.

**Fix.** From version 5, a proposed file conflicts if the target has a folder at its path or a file in place of one of its folders, unless the pull request deletes that.

**Cost.** A second lookup for each proposed file.

**Tests.** `TestAFileConflictsWithAFolderOfItsName`, and the catalog's model test.
