# A follower switched to half an upload, to a missing shard, or to a withdrawn release

**Found by** a tester, which is a model.

**How it showed.** Between the two commits of one `hf upload` of 300 shards, a follower of `main` announced 250 new and 50 old ones. It would as readily replace a working model with one whose
index named a missing shard, or finish the pull of a release that had been rolled back. A single pull said nothing of a missing shard, or of an old `model.safetensors` beside new shards.

**Cause.** A follower took any head, and asked for it only before the pull.

**Fix.** The hub marks a commit whose uploader has asked about files that come after it. A follower waits while its head has that mark, reads the indexes before it fetches,
and asks for the head again just before it switches. The systemd example follows a tag.

| Other ways to find an upload's end | Why not |
|---|---|
| Wait until the branch has been quiet for a while | Real shards take minutes between commits, and an upload that dies is quiet too |
| Take any commit of 250, 400, 600 or 1,000 files for unfinished | An upload of exactly 250 would never be followed, and a batch that was cut after a failure would be |
| Mark only the part's own commit | A log that is committed between two parts would pass for whole |

The first mark had room for one upload, so the user's next large upload took its place and then ended it, and a merge did not bring a pull request's along. It is now a list of up to 64.
A first part opens an entry, and a later one belongs to its user's newest. Naming uploads by their cookies was the other way, but the client drops those when a connection is refused,
and a finished upload would then stay marked.

**Limits.** `upload_large_folder` commits in no order, so its end cannot be seen. If a batch ends exactly at one of the client's questions of 256 paths, the mark depends on its next question being answered first.

**Tests.** `TestAFollowerWaitsForTheEndOfAnUpload`, `TestNobodyTakesACheckpointWithAMissingShardForWhole`, `TestAFollowerDoesNotSwitchToAReleaseThatWasWithdrawnMeanwhile`.
