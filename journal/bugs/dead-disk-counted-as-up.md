# A host or stager whose disk had died stayed up

**Found by** a tester, which is a model. It shut down the XFS or ext4 under a running node.

**How it showed.** The node was `up` after 15 times the delay for being lost, and `status` said "can lose any 20". Twenty more hosts, or two more stagers, then took the file.

**Cause.** A probe did one `stat`, and took every error but "no such file" for good health. Listings did fail, but a failure counted only against a node that had restarted.

**Fix.** There is one rule: a node is up only while its disk gives pieces.

- The store checks its disk in the background (`internal/piece/diskchecks.go`), and a probe fails if the disk does. The node is then down, and lost after the usual delay. The answer is an ordinary failed probe, so an older leader acts on it too.
- Reading and writing are checked apart. A disk that only takes no writes makes its node `unwritable`: see [failing-syncs-unseen.md](failing-syncs-unseen.md).
- A verified node that fails a listing is asked again every second, and is lost at the first failure that comes a whole delay later. Only the node's own failures count.

**What was rejected, and wrong guesses.**

- Failing the probe when its `stat` fails is not enough. An ext4 that has shut down still answers `stat` and lists folders from the kernel's cache. The check reads a piece with direct I/O.
- A permanent test file would have been simpler than reading a piece, but an empty hub must have empty disks.
- A check at every probe would cost each node several syncs a second.
- Calling a disk dead when its sampled pieces fail would keep a node down for good if its only piece were bad. So the check of writing must fail too.
- The first version dated the loss from the first failed listing. A listing that hangs takes a minute to fail, which is over five delays of a stager, and so the node was forgiven in the moment at which it was lost.

**Cost.** One synced write of 4 KiB and one read, every 5 s on a stager and every 30 s on a host. An idle host's dead disk can go unseen for those 30 s, and a hanging one for 20 s more. One folder that cannot be listed loses its whole node.

**Tests.** `TestProbeSaysWhatTheDiskCanDo` (with busy and full disks, which must pass), `TestVerifiedHostThatWillNotListIsAskedAgain`, `TestListingsMustFailForAWholeDelayToLoseAVerifiedHost`, and `TestFailedDisksAndUnreadableShardsAreFound` on a cluster.
