# A copy succeeded on shards that were known to be lost

**Found by** a tester, which is a model. With 5 of 35 hosts lost and repair behind, a copy, a rename, a merge and a duplicate each succeeded on 25 to 27 shards.
After 20 more hosts were lost, none could be read.

**Cause.** Since version 2 a file that was committed already needed only to be readable, on the view that a copy is as safe as its source. But the promise
starts at each commit that succeeds.

**Fix.** From version 5 these are refused as an upload is, and the gateway, which already knew how, has the bundles topped up and tries again.

An undo of a purge and a squash of a pull request went through the same exception, and keep it. They only put files where the ref has had them, and an
undo must not fail because a repair is behind.

**Cost.** While bundles lack shards, these four wait for a top-up, which reads 10 shards of each such bundle unless a stager keeps it. A duplicate
tops up the files of the whole history, a few at a time. If the hosts cannot take the shards, the bundles are staged again, and with staging full the request gets 503 after 20 minutes.

**Tests.** `TestACopyOfAWeakFileIsToppedUp` and `TestAPullRequestWithAWeakFileCanBeSquashed` in `gateway/hub`, and
`TestOnlyACopyBeforeVersion5MayRestOnAWeakBundle` in `catalog/interleave`.

A second tester found that this fix let a duplicate fill staging. With 30 hosts and one lost, no top-up was possible, so every bundle was staged again, and other users' pushes hung.
A duplicate stages no placed bundle that can be read, and gets a 503 instead. That later became [one rule for all such changes](rename-fills-staging.md).
Test: `TestADuplicateThatCannotBeToppedUpLeavesStagingFree` in `test/e2e`.
