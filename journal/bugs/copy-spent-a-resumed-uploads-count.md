# A copy made a resumed `upload_large_folder` pass for a repeat

**Found by** a tester, which is a model, reading [an earlier fix](resumed-large-folder-was-dropped.md). No release had the bug.

**How it showed.** A job went back to a version from earlier that day, and was killed before it committed. Its user committed a `CommitOperationCopy` to that path, and ran the job again.
With 1.32 and 0.36 it exited 0, and the branch kept the copy.

**Cause.** Each written path of a commit took one from the count of preuploads. A copy has no preupload, so it took the stopped job's.

**Fix.** A copy of a large file takes nothing.

**Left.** The client sends a copy of a small file as its bytes, just like an upload. `copy_makes_a_resume_pass_for_a_repeat` in `test/known` shows that.

## Cost

None.

## Tests

`TestAResumedLargeFolderLandsAfterACopy` in `internal/gateway/pinning`.
