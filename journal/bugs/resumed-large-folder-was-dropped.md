# A resumed `upload_large_folder` was taken for a repeat

**Found by** a tester, which is a model, reading [the fix for repeats](large-folder-repeat-undoes-a-commit.md). No release had the bug.

**How it showed.** A job went back to a version from earlier that day, and was killed before it committed. Its user uploaded another version, and then ran the job again.
With 1.32 and 0.36 it exited 0, and the branch kept the other version.

**Cause.** A path had one count of preuploads, which each commit of the call set to zero. That assumed that any other upload was still running, but one may resume much later.

**Fix.** Each content has its own count. A commit sets its own content's to zero, and takes one from the others.
Only taking one from a single count would not do: an abandoned preupload would then let repeats through all day.

**Left.** If the upload in between had the same content, the resumed request is the very same as that upload's repeat, and is left out.

## Cost

A number for each of the up to eight contents in a row.

## Tests

`TestAResumedLargeFolderLandsAfterAnotherOne`.

[What is left has a page](resume-after-a-twin-upload.md), with the requests and an attempt.
