# An interrupted torch.save passed for whole

**Found by** independent testers, which are models.

**How it showed.** A SIGTERM handler stopped a save after 95 of 100 tensors. The file was released, and `retain --last 1` purged the last checkpoint that loaded.

**Cause.** An archive was whole if it had its end record. torch writes that on its way out of any exception.

**Fix.** If the first record is `data.pkl`, each storage that it names must be in the directory. The pickle is stepped over, so it may hold any objects.
An archive with only torch's closing records is cut too: that is what an object which cannot be pickled leaves. At most 64 MiB of the directory and of the pickle are read.

**Options.** `ReadStateDict` refuses optimizers' states and whole modules, which are most of what is saved so. `archive/zip` reserves memory for as many records as a file claims.
To look for `"0"` to `"N"` alone would miss a save that stopped at its end, since nothing but the pickle says what N is.

**Checked** against `torch.load` on 236 files from torch 2.16 and NumPy: 14 kinds of object in three protocols, whole and stopped after up to five different records, and a writer that failed at 37 different writes.
All agreed but an empty file, which was never counted as cut under that name. A file of 70,000 tensors took 81 ms on a busy machine.

**Left.** The catalog keeps what retention has found in a file, so one that was examined before the upgrade is not read again.

**Tests.** `TestASaveThatLacksAStorageIsCut`, `TestASaveIsJudgedByFourReadsThatMustAllSucceed` and `FuzzAnArchiveIsJudgedWithoutReadingBeyondIt`.
