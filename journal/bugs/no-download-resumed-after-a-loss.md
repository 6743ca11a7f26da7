# After a restore, `curl -C -` can never again resume by branch

**Found by** the model that made a loss count as a change of every file, as the cost of that fix. It is still open.

**Cause.** Such a request does not say when its download began, and the lost commands may have had any path. So it is refused for good, also for later files.

**An attempt, taken back.** If a loss was the only doubt about a URL, the catalog recorded each GET of the whole file by token, `User-Agent` and address, and that caller could resume.
That [joined two versions](a-get-let-a-resume-join-a-lost-version.md).

**Wrong guesses.** Sparing files or repositories that were made after the loss is unsound: a job that is run again makes the same names. An expiry would only make the mix rarer.

**Test.** `test/known/restores/no_download_resumes_by_branch_after_a_restore.py` is expected to fail.
