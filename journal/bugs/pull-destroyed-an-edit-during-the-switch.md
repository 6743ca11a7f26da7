# A pull destroyed an edit that was saved during its switch

**Found by** a tester, which is a model. With 3,000 changed files the switch took seconds, and a `config.json` that was saved in that time was nowhere afterwards.

**Cause.** The last check came before the switch. A later write went through the link into the old side, which was removed unseen.

**Fix.** Each path is checked just before it is taken from its file, which catches editors that save by renaming. The switch records the size and time of both sides, and whoever finishes it sets aside any file that differs and does not stay.
The record is on disk, since that may be the next pull after a crash. Where links cannot be made, a file is set aside by renaming it.

**Cost.** One more synced file for each switch. **Limit.** A save that lands between two adjacent system calls can still be lost. Writes to a file that was opened before the switch have [their own fix](pull-lost-writes-to-an-open-file.md).

**Test.** `TestAnEditDuringASwitchIsKept`, `TestAWriteThroughASwitchsLinkIsSetAside`.
