# A preparation blocked a rollback

**Found by** a model that followed a tag on a disk with room for two versions.

**How it showed.** After `--prepare`, every `--back` failed on that server with "the disk is too full", and it stayed on the bad release.

**Cause.** The preparation had removed the earlier release to make room, and its own pin kept it from being removed in turn.

**Fix.** A switch that finds no other room unpins the prepared commit. The follower prepares it again afterwards.

**Test.** `TestARollbackTakesTheRoomOfAPreparedCommit`.
