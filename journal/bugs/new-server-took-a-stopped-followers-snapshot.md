# A new server removed the snapshot of a stopped follower's server

**Found by** an independent tester, which is a model.

**How it showed.** A follower was stopped while its server had a release open. Another, with a different `--name`, started on the same cache, and removed that snapshot at the next release.

**Cause.** A process with no seat of its own takes over any vacant one, in case it was renamed. It took the record for its own, so its first good reload freed all that the record had.

**Fix.** The record names its server. What it has when that changes is inherited, and stays while a process is known to have its files open. See `folder/inuse.go`.

**Test.** `TestANewServerLeavesWhatAStoppedFollowersServerHasOpen`.

**What is left.** An inherited snapshot still goes if the server has closed its files, or if the kernel does not tell, as on NFS. Keeping it regardless was rejected:
where each restart brings a new host name, each would leave a snapshot behind until the disk was full.
