# Uploads of 9 MiB starved one of 60 MiB on another gateway

**Found by** a tester, which is a model. The sixth release has it too, and [the fix for small bundles](small-bundles-starved-a-large-upload.md) had stopped at 8 MiB.

**Cause.** While staging was full, a stager's turn bound only packs and small bundles. Any larger one took the room before enough was free for the long one, and ended that one's turn as well.

**Fix.** An upload gives way to any longer one that waits.

**A first try** let a stream of long uploads starve a shorter one, which no longer raced them. So one passes in each turn, whatever its length.
The second left uploads within 16 MiB of each other to race, and the next tester starved one of 24 MiB.

**Test.** `TestLongAndShortUploadsDoNotStarveEachOther`. One of its cases fails without the fix, and one with each of the tries. On a real cluster the long upload ended after 72 MiB of the others.
