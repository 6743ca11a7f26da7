# Another thread's uploads made a repeat land twice

**Found by** a tester, which is a model, with 2.9 and 1.32.

**How it showed.** While one thread waited for an answer that was lost, others began about 60 uploads of over 16 files. The repeat undid a colleague's commit.

**Cause.** The hub had deleted the first upload's cookie to make room. The newer uploads' lists of paths had been overwritten, and "may have the path" passed for proof of a new upload.

**Fix.** The first deletion leaves a cookie with its age. If a receipt may lie in the forgotten stretch, only an upload that certainly has the path shows the request to be new.
Demanding that of every process would have refused a new one that rolls a large folder back.

**Cost.** A process that has lived long enough to lose cookies gets a 412 if it rolls back over 1,000 files with the same message within a day. A new process does not.

**Test.** `TestARepeatUndoesNothingAfterOtherThreadsHavePushedOutItsCookie`.
