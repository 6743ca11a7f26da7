# A pull needs locks that work across machines (open)

**Found by** a tester, which is a model. Where `flock` gives ENOSYS a pull fails. Where it holds only within a machine, as on NFS with `nolock`, 12 of 16 pulls into one cache failed. `hf download` works on both.

**Cause.** Pulls of one repository share their drafts, their scratch folder and their pins, and rely on the lock to take turns.

**Not fixed, and no fix was built.** Going on without the lock would let one pull empty a draft that another has checked and is about to publish. Each pull would need drafts of its own,
a way to adopt those of a dead one, and an order for moving a ref.

**Test.** `TestPullsShareACacheWhereLocksDoNotWork`, which is expected to fail.
