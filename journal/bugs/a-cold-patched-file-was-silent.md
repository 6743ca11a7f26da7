# A cold patched file was silent until clients gave up

**Found by** an independent tester, which is a model.

**How it showed.** From hosts of 30 kB/s, `hf download` without Xet failed after six silences of 10 s. The plain version of the same 48 MiB arrived in 82 s.

**Cause.** Four steps of 12 MiB were fetched side by side, and nothing of a step was rebuilt until all of it had come.

**Fix.** A step is rebuilt while its carriers' bytes come, each 256 KiB as soon as it has been checked. The download then took 80 s.

**Test.** `TestAStepIsGivenOutBeforeAllOfItsCarrierHasCome`.

**Cost.** A goroutine for each step, and a lock for each read of a carrier.

**Not done.** A scattered patch still gives out nothing until the base of a whole sweep has come.
