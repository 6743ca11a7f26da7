# An I/O error during a folder's switch deleted both versions of a file

**Found by** a tester, which is a model, by making system calls of `granary pull` fail.

**How it showed.** After an EIO from `readlink`, the folder had neither revision, and later pulls refused to touch a link that led nowhere.

**Cause.** The last step took any error for "this is not our link", left the link, and deleted the folder that it led into. Three other looks at a path dropped their errors too.

**Fix.** One rule says which errors show what is at a path. Any other stops the switch, and the next pull finishes it.

**Cost.** None.

**Test.** `TestASwitchOnAFailingDiskLeavesOneRevision`, and the tester's script on a cluster.
