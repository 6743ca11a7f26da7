# A push committed a half-written or torn file

A model found both, as an independent tester. Each push exited 0.

| How it showed | Cause | Fix |
|---|---|---|
| A file was read while half written. The trainer finished it and renamed its folder, and the half was committed | The last look at the files took a missing path for a file that had been read whole | Every file must still be there, unchanged, when the upload ends |
| A file that was written through `mmap` started as one version and ended as another | A write to a page that is dirty already changes none of a file's times | A file that may be open for writing is read a second time, and compared by CRC-32C |

The tests are in `internal/client/push/reading_test.go`.

## Options that lost

- Keeping each file open would also see through a rename. But it holds up to 25,000 descriptors, and on NFS the trainer could not remove a folder whose deleted files are open.
- Syncing a file makes the next write through `mmap` change its time, but not on tmpfs.
- Refusing every file that has a writer would refuse a log that is open and idle.

## Costs

- A push now fails if its folder is deleted between the last read and the end of the hub's checks. Deleting it any earlier always failed.
- Each file takes two more system calls, for a lease. If the kernel grants none, as on NFS or for another user's file, the file is read twice. The second reading runs beside the hub's checks.

A file whose writer pauses for the whole upload still looks complete. If it is safetensors, the push warns and the hub counts no checkpoint.
