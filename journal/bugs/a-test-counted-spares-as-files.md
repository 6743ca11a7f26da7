# A test counted spares as files

**Found by** a run of the whole suite on a busy machine. `TestOneUserHashesOnlySoManyFilesAtOnce` said that 663 files were being hashed, against a limit of 512.

**Cause.** The test was wrong, and the limit held. It counted the requests that stagers had open, and allowed a tenth more for spares. A stager whose beat is a second late is
shunned, and then every leg on it gets a spare. Starved on one core, the test failed three times in four, with up to 1,126.

**Fix.** Each file has its own repository id, by which the test counts it once. So the test needs no allowance: exactly the user's share must have begun, and the other user's one file.
Starved in the same way, it never counted too many. It did once run out of its minute of waiting, on a few percent of one core.

**Cost.** None: only the test changed.
