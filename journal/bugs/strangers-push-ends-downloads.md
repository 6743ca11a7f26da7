# A stranger's push ended the downloads of a file whose hosts were only away

**Found by** a tester, which is a model. With 21 hosts away, a download got 503 and would have tried again. Another user pushed the same file in other bundles, and the download's URL got a final 410.

**Cause.** An upload heals other repositories' copies of a lost file by giving them its recipe. Since bundles that are out of reach count as unreadable for commits, they did so here too.

**Fix.** Another repository's file is healed only if it is lost even when the nodes that are down are counted.

A push to the file's own repository still replaces the recipe. Its commit has to rest on something, and the bytes that it sent must not be dropped for hosts that are away.

## Cost

The other repository's file stays unreadable until its hosts return, or it is pushed there again.

**Test.** `TestAnotherUsersUploadLeavesAFileThatIsOnlyOutOfReachAsItIs` in `gateway/ingest`.
