# After a restore, a drain neither ends nor fails while most hosts are away

**Found by** a tester, which is a model. **It is still open,** though `status` now says why. Nothing is lost.

**How it showed.** After a restore, 19 of 61 hosts answered. The drain of silent hosts was still waiting after 60 s.

**Cause.** What a node must keep is not known until the hosts have said which backups they have, and that takes half of them, or 30. `drain` gives up only on pieces that cannot move, never on a count that is unknown.

**Why it is not fixed.** The wait is right: in the tester's case it alone kept hosts with a file's only shards from being called empty. To fail instead, the command would need to be told why a count is unknown.

**Tests.** `test/known/leads/drain_waits_after_a_restore.py` shows it.
