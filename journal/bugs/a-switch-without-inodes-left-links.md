# A pull that ran out of inodes left links, and one over a mounted file gave a raw error

**Found by** a tester, which is a model.

**How it showed.** With one or two inodes too few on a tmpfs, a failed pull left the paths of a `--local-dir` as symbolic links. If a changed file was a bind mount, the pull failed after its download with `invalid cross-device link`.

**Cause.** The way back from a switch made hard links, which take inodes on tmpfs. Only large files were linked on trial before the fetch.

**Fix.** The way back renames a file if there is no room for a link. Every file that will leave is linked on trial, and a mount is named before anything is fetched.

**Test.** `TestAPullLeavesPlainFilesIfOneIsAMountOrInodesRunOut`.
