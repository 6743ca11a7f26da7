# Cleanup stored patches whole, for good

**Found by** two models, as independent testers.

**How it showed.** Ten steps were uploaded, each with a picture. Purging the pictures took the hosts from 32 MB to 251 MB.
In a duplicate whose original was deleted, purging the first step stored the other seven whole. Neither was ever recoded.

**Cause.** The stock client puts small files into the bundles of weights, and compaction makes a patched bundle plain. Recoding had passed those commits, and
only a forsaken base sent it back. Even then it went back only in the repository that the pack was made for, and it passed over every copied file.

**Fix.**
- Cleanup names bundles: those that must leave a base, and those that it has compacted. Each repository with a committed file in one of them is looked at again.
- A copy is passed over only while another repository has the original. Once only copies are left, the oldest repository's is recoded.
- Recoding no longer writes its place over a request that came while it was coding a step.

Compaction is as it was, so purged bytes leave the hosts at the same time. The two scripts now end with 29 MB, and with 1.1 times one step.

**Cost.** The steps are whole from their compaction until they are recoded, and those shards stay for a grace. A pass that names any bundle reads all recipes up to twice more.
The leader then reads each such repository's history again, and samples its plain weights again.

**Left.** The leader has the compacted bundles only in memory until the pass ends, so they stay whole if it dies just then. A request is also missed if it comes during the first
step of a history that is being recoded from its start. What earlier releases stored whole stays so until the repository's next compaction.

**Tests.** `TestStepsArePatchesAgainOnceThePicturesInTheirBundlesArePurged` and `TestADuplicateThatOutlivesItsOriginalIsRecodedWhenItsBaseIsPurged`.
Both also demand that the purged bytes leave the hosts. In one run with the default grace and daily passes, the pictures had left after 23 days.
No test covers the third part of the fix.
