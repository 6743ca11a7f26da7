# A folder of over 25,000 files could not be uploaded again

**Found by** a tester, which is a model, in [the fix that has clients send unchanged files](commit-lacks-its-unchanged-files.md).

**How it showed.** A folder grew by 13,000 files at a time. Without Xet the second `hf upload` got a 413, where the last release took it.

**Cause.** The client sends one commit, and its unchanged files now counted towards the limit.

**Fix.** When a commit reaches the limit, the gateway takes out the files that the head has and that no earlier line touches, and makes them durable. The command then names that head as its parent,
so the commit still has every file that it was given. Giving ids in the preupload again for large folders would have brought the first bug back.

**Cost.** Such an upload gets a 412 if the branch moves while it is being sent. Smaller commits take no new step.

**Test.** `TestUnchangedFilesDoNotCountTowardsACommitsPaths`.
