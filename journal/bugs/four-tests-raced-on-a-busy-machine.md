# Four tests failed on a busy machine

**Found by** a run of CI beside other work, with about four times as many busy threads as cores.

| Test | Cause | Change |
|---|---|---|
| `TestALeaderRefusesAFolderOfAnotherCluster` | It wrote one value twice and waited for equal states, which the nodes had after the first. So a node could lose power before the second had synced its mark of the cluster, and then looked like an old copy | The second write has another key. The check is the same |
| `TestASetCanBeFetchedAgain` | It wanted exactly one part's bytes from a second fetch. Spare requests of the first were still arriving, and counted | It waits for those. Each of the two sources may then send one part at most, and one must |
| `TestPromisesHoldUnderFaults` | The trial with bad memory waited for the nodes under the context of one try, which lasts a minute. Its pushes took longer, so every probe failed unsent | That wait has its own minute for each probe, and the same five in all |
| `TestRestoreBringsBackWhatTheBackupHeld` | It looked up every saved file, and began again with the newest set if one was deleted meanwhile. A round took 15 s, in which the workload always deleted one | The set is fixed at the start, as it is for the count of shards |

Each cause is from the code and one failure. No limit, seed or workload changed. A tester, which is a model and wrote none of it, checked the changes.

## Cost

None.
