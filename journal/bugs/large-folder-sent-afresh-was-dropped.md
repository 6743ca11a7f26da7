# A file that had been left out as a repeat could not be sent on purpose

**Found by** a tester, which is a model, reading [the fix for repeats](large-folder-repeat-undoes-a-commit.md). No release had the bug.

**How it showed.** A commit of `upload_large_folder` landed with a new file and without a repeated one. The user deleted the folder's `.cache` and ran it again,
as the manual says. With 1.32 and 0.36 that exited 0, and the branch still lacked the file.

**Cause.** The commit kept the digest of the whole request. A request with the head's digest is taken to be applied already, so the fresh one changed nothing.

**Fix.** The commit keeps the digest of what landed. There was no wrong guess.

## Cost

One more digest for a commit that leaves files out.

## Tests

`TestAFileThatWasLeftOutCanBeSentOnPurpose`.
