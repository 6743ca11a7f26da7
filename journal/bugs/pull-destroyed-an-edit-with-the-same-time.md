# A pull destroyed an edit that had left size and time alone

**Found by** a tester, which is a model. Weights on tmpfs were changed through a memory map. The pull replaced them and kept no copy.

**Cause.** Size and time were taken as proof that a file was the pull's own.

**Fix.** Every file is hashed before it is destroyed, and set aside if it differs. Setting aside only the files whose check had failed would have missed those that the new revision changes or drops.
The time of the inode's last change would not do: a map on tmpfs leaves that alone too. A wrong blob in a cache is set aside likewise, since an edit in a snapshot lands there.

**Cost.** An update of a local folder reads and hashes the files that leave, eight at once, before the switch. Pulls into a cache do not.

**Test.** The cases "rot" and "an unseen edit" of `TestWhatAPullMayRemoveOrReplace`.

[The cost in time](../what-the-fixes-cost.md) was measured together with that of the other fixes.
