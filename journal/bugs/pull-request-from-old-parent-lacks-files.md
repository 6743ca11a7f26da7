# A pull request from an earlier commit lacked files

**Found by** a tester, which is a model.

**How it showed.** With `create_pr` and an earlier `parent_commit`, the commit had the parent's bytes for each file that equalled main's. The preupload described main's head, and the commit started elsewhere.

**Cause, fix and cost** are those of [the commit that lacked its unchanged files](commit-lacks-its-unchanged-files.md): a preupload gives no `oid`.

**Test.** `TestACommitHasTheFilesThatHadNotChanged`.
