# A committed push that was run again got a 413

A model found this, as an independent tester, with 2.5 MB of a 3 MB quota used. The preupload charged every large file that was offered, though the branch had them all.

A preupload has no hashes. If `granary push` asks, it now charges nothing for a file if the branch has one of that size at that path, and the commit, which always had the last word, counts it if it is new.
`TestAFileThatTheBranchHasNeedsNoRoomInTheQuota` shows it.

The cost is that a next step which does not fit is refused only after its bytes were sent. The file's first 512 bytes would not tell the cases apart, since they are a header that training leaves alone.

My first form did so for every client. `TestQuotaRefusesUploadsBeforeTheirBytesAndHoldsAtTheCommit` then failed, rightly: `hf upload` would send a whole checkpoint in vain. So that client is refused as before.
