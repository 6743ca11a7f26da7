# Two tests failed on a busy machine

**Found by** a run of CI beside other work, with about four times as many busy threads as cores.

| Test | Cause | Change |
|---|---|---|
| `TestALeaderRefusesAFolderOfAnotherCluster` | It wrote one value twice and waited for equal states, which the nodes had after the first. So a node could lose power before the second had synced its mark of the cluster, and then looked like an old copy | The second write has another key. The check is the same |
| `TestASetCanBeFetchedAgain` | It wanted exactly one part's bytes from a second fetch. Spare requests of the first were still arriving, and counted | It waits for those. Each of the two sources may then send one part at most, and one must |

Both causes are from the code and one failure each.

## Cost

None.
