# Tests that were loosened

A model listed the tests that had been changed after they failed, as K44 to K62 (issue 69). Two others, which wrote none of them, went through the list in turn.
Each had about an hour on four cores of a busy machine, where no whole storm fits.

## A file that stays unreadable (K55)

The checker accepts any number of retryable errors. So the storms missed the planted bug "a manifest does not save chunks that were retired", whose downloads end in 503 for good.
Only the last read-back could have seen it, after twelve storms, and under another promise than the bug named.

After each recovery, the four saved commits that have failed to download most often in a row must now be read, or promise 1 is broken. The planted bug now names that promise.
It was caught after 12 faults, with the patience cut from five minutes to 75 s for that run. The rest of `make planted` was not run.

The first form took every commit whose last download had failed. On a busy machine that was dozens, and they were not done after 50 s, so the number alone might have used up the patience.
Buckets, and commits beyond those four, are still read only at the end.

## Changes of this round

| Change | Verdict |
|---|---|
| `TestControlDisksFromBeforeACompactionCostNoFileForGood` | As strict. It demanded that `give-up` refuse while a file is lost, and now that the file is not lost. `TestControlDisksFromBeforeASwap…` still tests the refusal. It does not show that the salvaged file outlasts a `give-up` |
| `TestAScopeFollowsRepositoriesAndNotNames` | Was weaker, and is mended. The empty scope no longer reached the hub, so `TestAnEmptyScopeGivesNoToken` sends it to the catalog |
| `may_miss` | Was weaker, and is half mended. A wait that ran out passed as a missed race. It now ends as `UNFINISHED` with status 3, which the test reports as skipped. So a hang still fails no run: the scripts leave their faults in force, and no one probe tells a hang from those |

## Savings that need a prompt stager

The hub waits 50 ms for an index and about a second for a stager, and then forgoes a saving. So the first forms of the tests of K45 and K47, which demanded it of every push, were wrong.
Their replacements left off at a miss that lateness explained, and began again on a new cluster. So nothing judged a late push, or what came after it.

A miss that no counted lateness explains still fails at once. After any other, the test now goes on in the same cluster, which must show the saving within 14 more pushes, and serve every version at its end.
That is still a kind of repetition. We weighed waiving the saving whenever a node was late, but then a hub that is always late would pass.
Where bytes can be counted, nothing is repeated. `TestAStepIsSavedThoughItsBasesStagerIsLate` makes a stager late on purpose, for both clients.

Forcing eight pushes showed that later steps have larger patches, 0.049 against a limit of 0.04. So that test goes on with new weights, as does the one of idle staging.

## The list

| Item | Verdict |
|---|---|
| K44 | The test was wrong. What recoding has not done within a grace is stored in full, as the manual says, and its grace was one second. That fits its failure, which we did not repeat. The race is back as a test of its own: see K48 |
| K45 | Replaced, as above. The cold push did not fail again, so that cause is still unknown |
| K46 | [A bug](bugs/two-dead-stagers-cost-a-patch.md), now fixed. The wait is gone |
| K47 | Replaced. `settles` allows 14 late pushes, and not any number. Failed codings and bases that are counted twice may not outnumber what was late. With flipped bits, a version that is not coded at once must be left for later or be a new base |
| K48 | The extra pass is right, since a grace begins with the pass that finds a purge. The moved clocks count the passes, but did lose the race. `TestCleanupThatRacesRecodingFreesTheBaseAndLosesNoStep` has it again, for a deleted base and a purged base and intermediate |
| K49 | A bug, now fixed: a mirror gave up after a short stall. The reruns are gone |
| K50 | Not restored. A placement that a partition stalled may write after the swap, so the old demand fails by chance. The loss that it accepted [is fixed](bugs/old-control-disks-lost-a-patched-file.md), and `TestControlDisksFromBeforeASwapKeepTheFile` demands the file |
| K51 | Restored. Taking out the wait is not enough: staging was empty by then anyway. The storm keeps an upload staged by a partition, and ends with `control give-up`. It does not arrange a pending swap |
| K52 | The bound is 1.2 again, and the fixed seed gives 1.16. Other weights can pass it, by the listed bug that `status` counts a sixth too much. The extra grace is in the manual, and the fixed seed makes no pack, so it is not taken |
| K53 | The idle-staging test has patched weights and the limit of 1.3 again, less spare reads. It gives about 1.1. That grows with the patches: about 1.3 with three patched versions. Fifty patched versions leave too little to free, so their test keeps its names, and its bound of 1.3 now also binds twelve patched ones |
| K54 | Not restored. The 14 days still bind random placement. The 16 are for even shares, which the hub uses, so recovery is allowed to be slower |
| K56 | Hosts are restarted during an outage of S3 again. The harness starts those that exit, as a service manager would. The other gaps remain |
| K57 | A listed bug, with no script. A search is logged as used up before the order to mend is sent, so a cut between them starts it again. That order keeps one search from mending two replicas, so the fix is not small |
| K58 | The wait is right for that test, which needs folders that have a history. `TestANodeThatStoppedJustAfterTheFoundingHidesNoLoss` now restarts a node that takes the cluster for new. By reading, two such nodes beside three lost disks would form an empty cluster unasked |
| K59 | The 412 is in the manual, and remains a refusal of plain use: the hub cannot tell that the old file is closed. The killed rank's test is as strict, since the new file only makes sure of the kill. The follower's freeze is right: a slow write without it has the follower set the file aside, as it should, which takes the room that the test needs |
| K60 | The test was wrong. It moves the cluster's time by days, and a token that was given just before that has expired. The wait comes after what the test checks |
| K61 | The demo's bounds no longer depend on a late base. Stored bytes are bounded again, at 3.3 times the uploads where it was 3.1, since only ten hosts are counted and one may have a stray shard. A rollout's table of the least size must fit a message again. By reading, a gateway with much memory can have one that does not |
| K62 | Not restored. These limits only end a hung test, and the longest storm takes 29 minutes. Four uploads of 10,000 tiny files each cost the hub 10 to 12 CPU seconds, with no growth. No test bounds that |

The verdicts on K50, K54, K57 and K60 come from reading. The storms of K51 and K56 ran here only with few clients and no other faults.

## A later change

`TestBadCopiesAreNeverHashed` failed once on a busy machine: a check succeeded although every copy was meant to be bad. It passed 30 more runs. By reading, the test's first check had written its good bytes to the shelf
after the test emptied it, and the log shows no second read of a bad copy. The test now blocks the shelf, and demands the same.
It failed once more in the same way, so that guess was wrong or not all. The next is that the keeper's copy arrived after the test had spoilt it, behind a spare. The test now spoils every stager's copy again before its second check. We could not repeat the failure.

A model that wrote none of them read that change and the others that came with version 7's fixes. It found seven weaker, and all are restored.
`TestAPushUsesANameOnlyOnceItIsTheRepositorys` has its 403 again: the push asks nothing before it, only asks after it, and reports it if there is no such repository.

`TestABranchForEachStepCostsInProportionToTheSteps` failed under the race detector, with 18.6 times the allocations for eight times the steps, where it allows 16. Without the detector it gave 7.5 to 7.8 in three runs,
and a fifth to a thirteenth of the bytes. We take that for the detector's emptying of pools. Retention's three tests of allocation now run without it, with the same limits. A second model finds that as strict.
The limits are on what the shipped program allocates, and that has no detector. Each test runs its plans on one goroutine, and the package's other tests still run plans under the detector.

`TestWithNothingKeptHostsSendEachByteOnceToAStager` failed twice on a crowded machine, at 1.32 and 1.45 against 1.3. The excess is spare reads of shards: runs that gave 1.41 and 1.37 had asked spare hosts for 0.37 and 0.32.
It now subtracts those, and a bundle for each part of the check that went to a spare node, and allows 1.2. So it needs no place of its own in the pool.
It would not see a hub that asks spares without need. `TestReadAsksNoMoreHostsThanItNeeds` does.

## Second readers of the later changes

Testers, which are models and wrote none of these changes, read them without running them.

| Test | Verdict |
|---|---|
| The replacements of K44 to K61 | Stricter overall. But `pushNextCold` allows a whole bundle for each spare part, with no cap, and some counts of lateness start with the nodes and not with the try. One early lateness then excuses later misses. That is not mended |
| `TestReportsOutliveEveryPairOfGatewaysInTurn` | As strict on counts. A whole status with two dead gateways is checked for only one pair |
| `TestSnapshotsThatMayBeInUse…` | Narrower by design: it stops short of the last resort, which another test covers |
| `TestControlDisksFromBeforeASwapKeepTheFile` | Stricter on its subject. It lost the check that an unclaimed pack survives cleanup. Another test now checks that `give-up` refuses while files are lost |
| The two tests of a swap beside a download and a manifest, `TestOutdated…`, `TestHalfAnUpload…` | As strict |

Another model, which wrote none of them, read these without running them.

| Test | Verdict |
|---|---|
| What a failed `--exec` leaves | Reversed, so not comparable. It is as exact about the new rule, which is the sixth release's. What the old test forbade is a listed bug, with a script |
| Outsiders' followers | As strict: the wait must still fail, with exact counts, and one check is new. That a stranger decides once the members' followers are gone is a listed bug |
| "retyped" in Compare | As strict. That tensor changes only its type, and a new test has "reshaped" |
| "unchanged" in the browser's test | Stricter, since it demands the true verdict. No test of a page expects "undecided" any more |
| `areIn` | As strict. It no longer enters the work folder, whose files it ignored. A follower had removed a folder there during its walk |

`TestBackupOutlivesAReplacementAtVersion1` failed once in its setup, which runs only the first two releases. It uploads until the cut-off hosts count as lost, and one upload met that moment and was told to run again.
The loop now does so after that refusal, and no other. That reader finds it as strict: the setup must reach the same state in the same time, and the checks are unchanged.

## Tests that failed by chance

A model looked for the causes. A second one read its changes without running them, and gives its verdicts below.

| Test | Cause | Change |
|---|---|---|
| `TestBadCopiesAreNeverHashed` | A copy that a spare has overtaken may end its sync at any later time, and its stager then hashes those good bytes. With a third of the syncs delayed by up to 1 s, the test failed 8 times in 60 before its last mending, and twice after it | The package's rig waits until no copy is being written. Both forms then passed 60 times. That also covers the test that removes the keeper's copy |
| `TestTheLeadGoesBackToTheOnlyHeir…` | A starved process misses ticks of the slow sync. It also takes a goroutine that waits for a core for a slow disk: we saw lags of up to 89 ticks on disks in memory. The leader then rightly stays until the follower has forgotten that, after 1,200 ticks. With one such lag and pauses, the test failed in one of three runs. We do not know that the first failure was the same | The test ticks the meters itself, so a sync of 3 s is 60 ticks and no other lag counts. It still fails if the only heir is passed over. `TestLeaderWithASlowDiskHandsOver` had the same premise, and the same change. The tests of hung disks keep the real ticker |
| `TestTheLeadGoesRoundOnce…` | Such a false lag justifies a second handover. So does [a bug](bugs/a-leader-forgot-why-it-handed-over.md) | The same. It now also demands the first handover. It still fails if a node does not remember its lag |
| `TestAnInterruptedBackupIsKeptIfAHostHasItsIndex` | By reading, it could take a late shard for the index | It looks at the piece's name |
| `TestOneUserHashesOnlySoManyFilesAtOnce` | It failed in a crowded run with pauses. It counted files on the stagers, but a gateway that finds those late hashes a file itself | It counts them where they are given to the relay, and demands the same numbers |
| `TestAWorkerThatCrawlsGetsASpare` | It failed in a crowded run with pauses. Its false worker claimed 1,000 bytes a second and never ended. A spare that stalls just after reading the table crawls about as slowly, so it is dropped, by design. Delaying the spare's read by 3 s repeats that | The false worker claims 1 byte a second, so the spare is always far quicker. With that delay the test passed five times. It still hangs without a spare. `TestOfTwoTriesThatCrawlOneIsDropped` has the rule for like paces |

| Change | Verdict |
|---|---|
| The rig of `TestBadCopiesAreNeverHashed` | As strict. Only the setup waits. A copy that has not reached its handler by then is not waited for |
| The three tests of handovers | As strict on who hands over, and `TestTheLeadGoesRoundOnce…` is stricter. They no longer use the meter's own ticker, which the tests of hung disks still need |
| `TestAnInterruptedBackupIsKept…` | Stricter, since only the index interrupts it |
| `TestOneUserHashesOnlySoManyFilesAtOnce` | As strict. The numbers are the same, and a file that is given to the relay twice now counts twice |
| The false worker that crawls, in three tests | An easier input, with the same demands. Any pace above zero gets a spare, and `TestOfTwoTriesThatCrawlOneIsDropped` has the rule that compares paces |

## Tests that changed with the last fixes

That second model read every other test that has changed since f08f2d0c.

| Test | Verdict |
|---|---|
| `TestABatchThatComesTwiceOrLateUndoesNothing` | Stricter. The five old cases still break the try that is judged, and five new ones break a process's first batch |
| `TestARepeatedBatchUndoesNothingHoweverManyCameBetween` | As strict for a process that has followed a redirect. A first batch is no longer repeated after many others |
| `TestNoGetLetsADownloadResumeAcrossALoss` | Stricter on wrong bytes. The 206 that it no longer demands is a listed bug, with a script |
| `TestTwoFormatsAreOneModel…` | Stricter. Each old case has its like, and only the limit refuses the one with too many tensors |
| `TestALagIsRememberedForAWhile` | As strict on the meter. It is handed the lag, so only `TestTheLeadGoesRoundOnce…` sees which one a leader hands over |
| `TestOutdated…`, the tests of `rollout`, and the lists of closed and unaudited commands | Unchanged but for a new argument, or for `HealFromRepo`, which belongs beside `HealFile` |
| The scripts of fixed bugs | Removed, as they must be from the expected failures. Those of `release --wait`, conversions, merges and the top-up have successors only within one process |

The second reader proposed two more changes, which another model made. `TestTheLeadStaysWhileEveryDiskIsSlow` ticks its own meters too. `backupHas` looks at the first backup and no longer demands that it be
the only one, since the leader now replaces one that seems beyond repair. `TestBackupOutlivesItsHosts` therefore restores that one by its id.

## The storms' empty disks

The storms end by demanding that no file with any bytes is left on a host. The hosts' new list of bad shards failed that, since it outlives the shards that it names.
The check now excuses that one file while it is no longer than its 1,024 names can be. A second model found that not quite as strict, since the file could hold anything. So it may now have only the characters of names. Having hosts drop the names of deleted shards would restore the old check, and was not tried.
