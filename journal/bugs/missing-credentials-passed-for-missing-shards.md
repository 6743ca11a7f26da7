# S3 hosts without their credentials stayed up

A model found this, as an independent tester. With the credentials file removed, 30 hosts stayed `up` and `status` said "Safe", while no file could be read.

The S3 library reads that file for each request. `s3.Folder.explain` passed its "no such file" on, and callers take that for a missing object, which is no fault of the storage.
Now only the service's own `NoSuchKey` gives that error, and the hosts go `down` at their next check, within 30 s.

`TestMissingCredentialsAreNotAMissingObject` shows it.
