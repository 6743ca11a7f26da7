# After a rename, `status` said that a follower had not begun

**Found by** a tester, which is a model. The follower had the newest release. The entry stayed for a day.

**Cause.** Reports are filed under the repository's name at the time, so the last one under the old name looked like the server's latest.

**Fix.** A row also has the repository's id, and is the latest only if the server has begun no later pull with that id.

**Cost.** One more field in the exchange between gateways, which earlier releases ignore.

**Test.** `TestAFollowerIsNotBehindUnderItsRepositorysOldName`.
