# No leader is elected while every control disk is slow

**Found by** a model, while it wrote the script for a narrower known issue, which blamed nodes of version 4. **It is still open,** and no fix was tried.

**How it showed.** All five control nodes ran this release, and each sync took 3 s. After the leader was killed there were 17 elections in 45 s, and no change went through, 3 times of 3. With the leader left alive, changes succeeded.

**Cause.** Not traced. Our guess is that a vote, which must be synced, takes longer than a candidate waits for it.

**Why it is not fixed.** It would change the timing of every election, too late for the storms to try it. Nothing is lost, and no answer is wrong.

**Tests.** `test/known/leads/slow_disks_elect_no_leader.py` shows it.
