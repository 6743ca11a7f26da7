# An outage of over 5 minutes splits the upload of a few files into two commits

**Found by** a tester, which is a model, in its record of a load under faults.

**How it showed.** Two uploads of three files, by releases 1.32 and 2.9, sat out an outage. Each exited 0 with two commits, and between those the branch had new weights beside an old `meta.json`. The manual named only large folders.

**Cause.** The client commits a batch of files once it is 5 minutes old. Each commit is whole, and the first does not say that another will follow, so the hub cannot prevent it. The manual now says so.

**Tests.** None. The tester's script needs over 5 minutes, and did not run to its end. The evidence is that record and the client's source.

Another tester paused an `hf upload` for 302 s, so that it committed one file, and killed it before the second part. Under `--last 1` the last whole checkpoint stayed.

## Cost

None.
