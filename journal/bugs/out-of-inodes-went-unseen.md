# Nodes that were out of inodes looked well, and uploads waited

**Found by** a tester, which is a model.

**How it showed.** Three of five stagers had free bytes and no inodes. An upload was still waiting after 90 s, with no warning, and `nodes` showed them as up and empty.

**Cause.** "No space" always counted as a full disk, which the node's figures were trusted to show.

**Fix.** A disk that refuses the check's small file while it reports over 1 MiB free is `unwritable`, with the likely reasons. The check takes two inodes, as a piece in a new bucket does.
Reading the count of free inodes was rejected: it misses quotas, and some file systems report none.

**Left.** Kept copies give way for bytes, and not for inodes.

**Tests.** `TestProbeSaysWhatTheDiskCanDo` and `TestStoreStartsOnADiskThatTakesNoWrites`.
