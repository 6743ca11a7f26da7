# A pull in a container fetched everything and then filled the disk

**Found by** a tester, which is a model. With the old model in the image, every try passed the check of room, and failed in the switch.

**Cause.** overlayfs copies a file of a lower layer when it is linked. Free blocks were also multiplied by `Bsize`, where `Frsize` is their unit.

**Fix.** Large files that will leave are linked once before the fetch, and the room is counted afterwards. Counting all old files on overlayfs would refuse pulls whose files are in the upper layer already. Renaming one by one would give up the single step.

**Cost.** The copies stay even if the pull is then refused.

**Test.** `TestRoomForACopyOfAnImagesFileIsFoundBeforeTheFetch`, `TestFreeBlocksAreCountedInFragments`.
