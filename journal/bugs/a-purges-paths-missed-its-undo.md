# An undo of an interrupted purge left branches without their paths

**Found by** a tester, which is a model, who purged 30,000 paths from ten branches. `BeginPurge` had room for five of the commits.

**How it showed.** In two ways. After each, five branches lacked their files until a second change, listed as `files 0`, was undone too.

- The gateway was killed, and the purge was run again within 10 s and then undone.
- The gateway was paused, the purge was undone, and the gateway went on.

**Cause.** A deleting commit took no notice of what had become of its files. The rerun [left the doomed files to the first purge](a-rerun-split-a-purge.md), but noted their paths as its own.
The paused gateway's commits spared a file that was committed again, but not one that an undo had brought back.

**Fix.** A path joins the change of the purge that has doomed or taken its file. A commit that follows `BeginPurge` spares a file that is readable and not doomed.

Having the rerun wait for the first purge and check again would also do. But purges that overlap could then use up each other's tries.

## Cost

A few more reads for each file in a deleting commit.

## Tests

`TestAPurgesLateCommitSparesWhatAnUndoBroughtBack` and a case of `TestAPurgeThatHasBegunTakesEffectAsAWhole`, in `internal/catalog/repos/purging`. On a real cluster, one undo now brings back all paths in both ways.
