# A commit of fresh bytes rested on hosts that had gone down since the upload

**Found by** a tester, which is a model.

**How it showed.** A file was uploaded and placed. Then 20 of its hosts died, and the hub showed them down. The commit succeeded on 10 shards, with 30 idle hosts up. One more loss made the file unreadable.

**Cause.** [The rule for sent bytes](sent-bytes-dropped-for-dead-stagers.md) was applied when a bundle arrived. A commit could not tell a sent bundle from a reused one, which may count absent hosts.

**Fix.** A file's record notes which of its bundles were sent, until its next commit. The commit judges those without the nodes that are down, and the gateway has them topped up.
They are the bundles that the manifest lists, all those of a file that the hub has cut, and any that no commit has saved. This replaces the top-up that recording a file demanded when its recipe was dropped.

A large file's preparation notes which nodes were down, and the commit judges again only if that has changed. The gateway now prepares before each try, so a commit after a top-up stays small.

**What would not have worked.**

- Judging every bundle so. With one host of 600 down, a push would rebuild a shard of 5% of all that it reuses.
- Asking whether the user has ever sent the bundle. That is true of all their earlier checkpoints.
- Asking at the commit whether the bundle has references. Its own preparation has taken some by then.

## Cost

A bit for each bundle in an uncommitted file's row, and up to four more reads for each file that is recorded, plus one for each reused bundle. A commit waits for a top-up of its new bundles on hosts that went down during the push.
That goes round slow hosts, but is lost work if the host was only restarting. It applies from version 5.

## Tests

`TestSentBytesAreNotCommittedOnHostsThatWentDownSince`, and `TestANewFileMayReuseABundleOnAbsentHosts` for the other side.
