# One preupload took a gateway to 2.3 GiB

A reviewer, which is a model, committed a 64 MiB file of one-byte chunks, and sent a preupload for its path.

## Cause

An early hash took room in proportion to the old file's bytes, but it allocates for each chunk and each term.

## Fix

The old file's terms are counted first. It weighs as if each chunk had at least 48 KiB, plus something for each term, and a file that does not fit is not tracked.
The suggested fix, to skip files whose chunks average under 16 KiB, would have left a file just above that with four times its reservation.

## Cost

None for usual files, which weigh within 1% of their size.

## Tests

`TestAFileOfTinyChunksIsNotTracked` in `internal/gateway/filehash`. With the reviewer's script, the peak stays at 60 MiB.
