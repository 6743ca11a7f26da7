# A cancelled read crashed the read beside it

**Found by** CI. `TestOverlappingReadsOfAPatchedBundle` panicked. With 16 copies of it running at once, each panicked within 30 runs.

**Cause.** Reads of a patched bundle share the blocks of which they want only a part. If the read that began such a block is cancelled, the other rebuilds the whole block
itself, frame by frame. Its target ignored frames before its range, but took a slice at a negative offset for the second frame after it. So a client that hung up could
bring down another's read, and the gateway with it. No byte was wrong or lost.

Our first guess was a step that went on after an earlier one had failed. The offsets in the panics were all one frame long, which ruled that out.

**Fix.** A target that is full ignores whatever else it is given. A frame after a gap is an error.

## Cost

None.
