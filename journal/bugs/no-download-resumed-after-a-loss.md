# After a restore, `curl -C -` could never again resume by branch

**Found by** the model that made a loss count as a change of every file, as the cost of that fix.

**Cause.** Such a request does not say when its download began, and the lost commands may have had any path. So it was refused for good, also for later files.

**Fix.** If a loss is the only doubt about a URL, the catalog records each GET of the whole file by token, `User-Agent` and address (`pinning/losses.go`). That caller may resume.

**Test.** `TestADownloadThatBeganAfterALossCanBeResumed`. `TestNoReadGoesOnAcrossALoss` is as it was.

**Cost.** After a loss, the first such GET of a file from each machine is one command in the log. A machine that still has part of a lost version, fetches the file to another place, and then resumes the old part joins two versions.

**Wrong guesses.** Sparing files or repositories that were made after the loss is unsound: a job that is run again makes the same names. An expiry would only make the mix rarer.
