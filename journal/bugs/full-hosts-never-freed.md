# Full hosts could never be emptied

**Found by** a tester, which is a model.

**How it showed.** The hosts reached seven eighths of their capacity. Deleting most of the data freed nothing, however many passes ran.

**Cause.** Cleanup keeps what the newest backup has, and no newer backup could be taken, because its shards were refused like an upload's.

**Fix.** A backup's shards may use the eighth that hosts keep for repairs, as its index and its mending did already.

**Cost.** On full hosts the kept backups take room from repairs.

**Test.** `TestHostsThatAreTooFullForUploadsTakeABackup` in `test/e2e`.
