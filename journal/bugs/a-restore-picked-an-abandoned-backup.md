# A restore picked a backup that the hub had abandoned

**Found by** a model, as an independent tester. `granary control backup` was interrupted while it wrote the index. The hub abandoned that backup, and so freed a staged bundle when its file became a patch.
A restore then took that backup as the newest, and the head of the branch was a lost file.

**Cause.** A restore goes by the indexes on the hosts, and cleanup by the catalog's list. Between the first index and `FinishBackup` the two disagreed, and the next leader settled that without looking.

**Fix.** The leader asks the hosts. An unfinished backup whose index opens is finished, since all else of it was written before. Any other is abandoned, and pruned at once.
While most hosts are silent it stays unfinished, which keeps what it may need. `TestAnInterruptedBackupIsKeptIfAHostHasItsIndex` shows it.

Ignoring the caller's interrupt would have mended the script, but not a leader's death at that point.
