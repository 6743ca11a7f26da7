# HfFileSystem gave a new version, cut off at the old one's size

A tester, which is a model, listed a folder, had a file there made longer, and called `cat` or `modified`. Opening the file then gave 100 of its 200 rows.

The size came from the old listing. The hub took any cookie of the new version, and any later listing, as proof that the process knew better, and it compared only
a first block with only the last size. Now every block is compared with every size that the file has had since the process first saw the revision. A whole read vouches for nothing.
Where a squash or a reassigned name hides the sizes, the first block is refused unless it ends at the present size. See [the rule](parts-of-two-versions.md).

## Cost

One more cookie for each revision, up to 16. A process that has listed an older version gets one 412 if a block ends at that size by chance.

Test: `TestNoBlockEndsAtASizeThatTheProcessMayHaveListed` in `internal/gateway/pinning`.
