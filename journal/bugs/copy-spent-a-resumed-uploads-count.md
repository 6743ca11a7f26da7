# A copy made a resumed `upload_large_folder` pass for a repeat

**Found by** a tester, which is a model, reading [an earlier fix](resumed-large-folder-was-dropped.md). No release had the bug.

**How it showed.** A job went back to a version from earlier that day, and was killed before it committed. Its user committed a `CommitOperationCopy` to that path, and ran the job again.
With 1.32 and 0.36 it exited 0, and the branch kept the copy.

**Cause.** Each written path of a commit took one from the count of preuploads. A copy has no preupload, so it took the stopped job's.

**Fix.** A copy of a large file takes nothing.

**Left.** The client sends a copy of a small file as its bytes, just like an upload. That was fixed later: see below.

## Cost

None.

## Tests

`TestAResumedLargeFolderLandsAfterACopy` in `internal/gateway/pinning`.

## The copy of a small file: a first attempt

The process that copies has looked up paths, and has no cookie of a preupload of the path. So `spendPreuploads` was made to take nothing for such a commit. The script then passed, and so did the tests of `internal/gateway/pinning`.

But a process whose worker has made the preupload has the same cookies, and its count was then never spent. With the real clients, `upload_large_folder` of 1.32 missed an answer. Meanwhile a forked worker
called `preupload_lfs_files` for that path, and its parent called `get_paths_info` and committed. The repeat then undid that commit, and exited 0. The unchanged hub kept the newer file.

That trades a missing file, which its folder still has, for the undoing of a confirmed commit, so the change was not kept. This is no proof that no fix exists:
the copier also downloads the source, and a rule that went by that was not built.

## The copy of a small file: fixed

A copier has looked up *the very bytes that it commits*, which the worker's parent has not. So the cookie that `paths-info` already set now holds a set of the small contents that it found.
From version 6, a small file in that set takes nothing from the counts, unless its process has asked about the path since its last commit.

| Option | Why not, or why |
|---|---|
| Refuse the resumed call, or the copy | No rerun clears either, and [0.36 tries for ever](resume-after-a-twin-upload.md) |
| Match preuploads with commits by size and first 512 bytes | Two versions of a config often share both |
| A cookie for the source's download | One more kind, and it would go with every read of a file |
| **The contents that `paths-info` found** | Chosen. They go in 1,024 bits, one for each, so a copy of any number of files is known |

**Cost.** The cookie has 171 characters in place of one. A parent whose worker made a small file's preupload passes for a copier if it has looked up the same bytes, or by a chance of 1 in 1,024 for each small file that it has looked up.
That preupload then counts as [abandoned](large-folder-repeat-beside-another-upload.md). Threads that look up paths at the same moment overwrite each other's cookie, and a copy that is missed so counts as it did before.

**Tests.** `TestAResumedLargeFolderLandsAfterACopyOfASmallFile`, and `TestAnUploadAfterALookUpIsNoCopy` for the history that ended the first attempt.
