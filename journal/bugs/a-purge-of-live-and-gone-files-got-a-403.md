# A purge of a live file and one that was gone took the first, and then answered 403

**Found by** a tester, which is a model, in [a fix](a-push-lost-its-file-with-a-branch.md) that made it common. Before that, a branch had to list the file that was gone.

**Cause.** The last steps of a purge go without the user's token, and the commands for the files that were gone followed under the same context.
The gateway's own tests do not check tokens, and none named both kinds of file on a cluster.

**Fix.** The purge takes up the token again after those steps.

**Cost.** None.

**Test.** `TestOnePurgeTakesALiveFileAndOneThatIsGone` in `test/e2e`.
