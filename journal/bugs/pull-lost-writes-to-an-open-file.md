# A pull lost what a program wrote to a file that it had open

**Found by** a model, as an independent tester. A program had a row for `results.csv` in its buffer while a pull replaced the file. It closed the file with no error, and the row was nowhere.

**Cause.** The pull looked only for writes that had happened. A follower that removes old snapshots from the cache made the same mistake.

**Fix.** A file keeps a name for as long as it has a writer, which Linux shows by refusing a read lease. In a local folder it is retired, and is hashed once it is closed. In the cache its snapshot stays until then.
A switch asks after the file has lost its path, so that no program can open it in between.

Setting it aside at once was rejected: a server that opens its weights for writing, and never writes, would leave a copy at every step.

**Test.** `internal/client/pull/folder/writers_linux_test.go`.

**Cost.** A few system calls for each file that leaves. After a single pull, a file that was open takes room until the next pull.

**Left.** The kernel answers only the file's owner or a process with `CAP_LEASE`, and macOS has no leases. NFS and SMB also refuse leases on files that nobody writes, so their refusals are ignored; no such mount was tested.
A save by renaming that lands between two adjacent system calls of a switch can still be lost.
