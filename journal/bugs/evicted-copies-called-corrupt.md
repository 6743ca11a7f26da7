# Healthy stagers logged "bundle data is corrupt"

**Found by** a tester, which is a model, in the logs of a run under load. No script shows it.

**Cause.** From the code: a leg surveys a stager's copies, waits for the state before it, and only then reads them. Pages that are evicted meanwhile read as zeros, and fail their check.
The leg then fetched the bytes, so no sum was wrong.

**Fix.** After a failure the leg looks for a hole. A copy that is gone or has one gives no warning. `granary_check_bad_copies_total` still counts it, as its description says.
Keeping the file open from the survey on would not have helped, since holes are punched in place.

## Gaps that are not holes

The warning came twice more, in storms of pushed steps on ext4. We did not have those copies, but a unit test gives the same warning. Fills start and end with chunks,
and the rest of their disk blocks reads as zeros without being a hole. So a short chunk beside a fill or the table seemed to be there, as did the few bytes of a long one that reach into an evicted page.

Nothing was dropped. The leg began again, fetched its own part of that bundle, and wrote it to the copy, which closed the gap.

Now a frame of a kept copy that fails its check counts as missing, if it has only zeros in one of its sectors. A long fill is written in steps that end with pages, so one that is cut short leaves no other kind of gap.
Filling only whole blocks was rejected: the chunks at a fill's ends would never be kept, and a leg fetches all that follows the first hole.

## Cost

The leg still begins again, and whoever reads the gap over the network still counts it as corrupt. A flipped bit in a kept frame that also has a sector of real zeros is mended without a warning.

## Tests

`TestACopyThatIsEvictedWhileOpenIsMissingAndNotCorrupt`, `TestAGapInsideADiskBlockIsMissingAndNotCorrupt`, `TestZerosAreAGapInAKeptCopyButCorruptInAStagedOne` and `TestAFillThatRunsOutOfRoomEndsWithAPage`.
