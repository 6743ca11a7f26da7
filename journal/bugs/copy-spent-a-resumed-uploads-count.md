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

## The copy of a small file: tried and not fixed

The process that copies has looked up paths, and has no cookie of a preupload of the path. So `spendPreuploads` was made to take nothing for such a commit. The script then passed, and so did the tests of `internal/gateway/pinning`.

But a process whose worker has made the preupload has the same cookies, and its count was then never spent. With the real clients, `upload_large_folder` of 1.32 missed an answer. Meanwhile a forked worker
called `preupload_lfs_files` for that path, and its parent called `get_paths_info` and committed. The repeat then undid that commit, and exited 0. The unchanged hub kept the newer file.

That trades a missing file, which its folder still has, for the undoing of a confirmed commit, so the change was not kept. This is no proof that no fix exists:
the copier also downloads the source, and a rule that went by that was not built.
