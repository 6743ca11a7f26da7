# An upload's unchanged files got no top-up

**Found by** a tester, which is a model.

**How it showed.** Some hosts were lost, and repair had not reached the bundle of an unchanged index file. `hf upload` succeeded, and the index kept its 23 to 25 shards. It was lost with 20 more hosts. The client had left it out, so the commit's check of durability never saw it.

**Cause, fix and cost** are those of [the commit that lacked its unchanged files](commit-lacks-its-unchanged-files.md): a preupload gives no `oid`.

**Test.** `TestPreuploadLetsNoClientLeaveOutAnUnchangedFile`.
