# Shards and staged copies that gave I/O errors went on counting

**Found by** two testers, which are models: one for shards, and one for staged copies.

**How it showed.** With 11 unreadable shards in a bundle, or one unreadable copy, neither downloads nor `fsck --deep` found anything. `status` said "Safe", and the losses that are promised took the file.

**Cause.** A read error could only cut the answer short, which readers took for a fault of the network. An audit marked a silent shard only if 20 others were good, and a silent copy never.

**Fix.** When an answer is cut short, the client sends a HEAD for the rest. The store reads at that place, and answers 424 if its disk fails. A download then reports the piece, and a stager marks it if it fails four reads in about 2 s while its node is up. Audits of backups rewrite such pieces too.

A short error must cost nothing, so there are three guards. The error is distinct from damage, and no job marks a piece for a single one. A store whose [whole disk has failed](dead-disk-counted-as-up.md) blames no piece. And a marked piece is deleted only once it has been replaced.

**What was rejected.**

- Answering "no such piece" from then on would have made a passing error final, and hidden the good stripes of a shard with one bad sector.
- Listing such a piece as empty would have let the sweep of strays delete one that was being spared.
- Remembering the error in the store tells only the second reader, and readers avoid a host that has just failed.

**Cost.** One more request, of at most 2 s, after an answer that was cut short. An older store answers it without reading, and an older client takes 424 for silence, so both behave as they did.

**Tests.** `TestReaderLearnsThatTheDiskCannotReadAPiece`, `TestFailedDisksAndUnreadableShardsAreFound`.
