# A deletion with the message of `upload_large_folder` did nothing

**Found by** a tester, which is a model, reading [the fix for repeats](large-folder-repeat-undoes-a-commit.md). No release had the bug.

**How it showed.** A script gave `delete_file` that message. Its second deletion of a path in a day succeeded, and the file stayed.

**Cause.** The call is known by its message, and a deletion has no preupload, so it looked like a repeat.

**Fix.** A commit that deletes, or copies a large file, is not taken for that call, which does neither. A copy of a small file cannot be told from an upload.

## Cost

None.

## Tests

`TestADeletionIsNoLargeFoldersRepeat`.
