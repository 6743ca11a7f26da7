# A push hangs while a busy stager's read of its kept copy hangs

**Found by** a tester, which is a model. **It is still open,** and no fix was tried.

**How it showed.** Reads of one kept file hung on one stager, which went on hashing other pushes. A push of 10 MiB that edited that file had not ended after 40 s. With the stager idle it took 7 s.

**Cause.** That of [a stager that is cut off from the hosts](other-legs-beat-for-a-stuck-one.md): the other legs' progress beats for the stuck one. That fix watches only reads from other nodes.

**Why it is not fixed.** It would put the same watch into the hashing loop, too late to test it.

**Tests.** `test/known/storage/hung_kept_copy_holds_up_a_push.py` shows it.
