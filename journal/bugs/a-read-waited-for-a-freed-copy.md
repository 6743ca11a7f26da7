# A read waited 20 s for a staged copy that had been freed

**Found by** an independent tester, which is a model.

**Cause.** A gateway asked a stager that it could not reach. When it turned to the others, the pack had been placed and their copies were gone.
It then waited out the silent stager before it looked the pack up again.

**Fix.** A read of copies that stands still for a second looks the generation up, and starts again if that is placed or gone.
The tester proposed to do so when a copy is not found. That would miss a read whose three stagers are all silent.

**Test.** `TestAReadOfSilentCopiesEndsOnceTheBundleIsPlaced`. In the tester's script none of 60 steps took over 2.1 s.

**Cost.** One query a second for each read that stands still.
