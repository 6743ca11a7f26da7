# Replacing a folder lost its unchanged files

**Found by** a tester, which is a model.

**How it showed.** With 1.32, a commit that deleted `latest/` and added its files anew succeeded without those that had not changed. The client dropped their additions and kept the deletion.

**Cause, fix and cost** are those of [the commit that lacked its unchanged files](commit-lacks-its-unchanged-files.md): a preupload gives no `oid`.

**Test.** `TestACommitHasTheFilesThatHadNotChanged`.
