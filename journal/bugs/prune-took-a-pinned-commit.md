# `hf cache prune` deleted a pinned commit that a duplicate shared

**Found by** a tester, which is a model. In about half of the caches it deleted the base repository, when only the duplicate's old snapshot had no ref.

**Cause.** The stock client collects the ids of snapshots without refs, and deletes the first snapshot with each id in any repository. Duplicates, renames and imports keep ids.

**Fix.** While any repository has a ref to such an id, each that has the snapshot gets a pin. A pull of any of them removes the pins once no ref is left. Pulls of two repositories share no lock, so a pull looks again after it has removed pins.

**Cost.** A pull lists the snapshots of every repository in the cache three times. The duplicate's old snapshot stays longer. **Limit.** It needs to be able to write to the other repository's folder.

The pins first had a folder of their own. A tester showed that root then locked a user out of their own repository, so they are plain refs: `TestASharedPinNeedsNoNewFolder`.

**Test.** `TestACommitOfTwoRepositoriesIsPinnedInBothWhileEitherNeedsIt`.
