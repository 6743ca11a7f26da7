# A pull sets the same edit aside again at every run

**Found by** a tester, which is a model. **It is still open,** and no fix was tried.

**How it showed.** A script made the same edit to a pulled file after each of three pulls. `altered/` then had three copies, though the manual said that equal bytes are kept once. It costs only disk space.

**Cause.** `isKept` compares a kept file with the hash that the hub gave, and an edited file has none.

**Why it is not fixed.** The pull would have to hash the edit, and delete it on the strength of an earlier copy that is not the same file under another name. That is one more way to destroy a user's work.

**Tests.** `test/known/clients/same_edit_is_set_aside_again.py` shows it.
