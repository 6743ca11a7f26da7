# Four tests failed on a busy machine

**Found by** a run of CI beside other work, with about four times as many busy threads as cores.

| Test | Cause | Change |
|---|---|---|
| `TestALeaderRefusesAFolderOfAnotherCluster` | It wrote one value twice and waited for equal states, which the nodes had after the first. So a node could lose power before the second had synced its mark of the cluster, and then looked like an old copy | The second write has another key. The check is the same |
| `TestASetCanBeFetchedAgain` | It wanted exactly one part's bytes from a second fetch. Spare requests of the first were still arriving, and counted | It runs on a clock that stands still, so there are none. The check is the same |
| `TestPromisesHoldUnderFaults` | The trial with bad memory waited for the nodes under the context of one try, which lasts a minute. Its pushes took longer, so every probe failed unsent | That wait has its own minute for each probe, and the same five in all |
| `TestRestoreBringsBackWhatTheBackupHeld` | It looked up every saved file, and began again with the newest set if one was deleted meanwhile. A round took 15 s, in which the workload always deleted one | Each of two passes keeps to the set that it began with |

Each cause is from the code and one failure. No limit, seed or workload changed. A tester, which is a model and wrote none of it, checked the changes.
It found my first versions of the second and the fourth looser, and these are its remedies.

## Cost

None.
