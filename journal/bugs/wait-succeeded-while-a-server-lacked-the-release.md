# `release --wait` succeeded while a server lacked the release

Models found these as independent testers, with real followers. The last was a known issue.

| How it showed | Cause |
|---|---|
| A follower that exited over a full disk, or a full log disk, counted as stopped | Every exit was reported as a stop |
| A frozen follower was forgotten once its user had pulled 100 other commits | Followers were rows of their commit, and went with it |
| Two machines of one name counted as one | The id had only the name, folder, revision and filter |
| A follower that had restarted on an empty cache counted as prepared | A report did not say which process had sent it |
| The followers of a gateway that was cut off from the others were missed | Up to three gateways never asked each other |
| Gateways that stopped together forgot every silent follower | Reports were only in memory, and five seconds of running passed for knowing all |

Reading found one more. A follower that gave a prepared commit's room to a rollback never told the hub.

## The fix

`rollout/fleet.go` lists a follower's states, and `rollout/wait.go` has the verdict. Everything that shows followers counts from those.

- A report names its process, and the hub keeps each process's latest reports apart from the pulls of commits. A process replaces another only if it has the same seat
  (machine id, site, rack and `--exec`) and the other has said nothing since it started. Both times are by that machine's clock, so delays do not matter.
- Only a signal is reported as a stop.
- Gateways save the followers every five seconds, and within one of hearing a new one.
- `rollout/doubts.go` makes a status partial if a gateway that is up does not answer or has reports that it cannot pass on, or if three may have lost theirs. So does a table too full for the followers.

The seat is not part of the id, or every upgraded server would have been listed twice for a day. A boot id or a token in the cache would tell more clones apart, but a crashed machine would then fail
releases for ten minutes after its return. So clones that agreed in all of the seat still passed for a restart, until [a later fix](wait-took-two-clones-for-one.md).

## Tests

`TestAWaitSucceedsOnlyIfEveryServerHasTakenTheCommit` checks the verdict against simulated servers, with reports that are lost, late and reordered. Its servers imitate the real reporter, which has
`TestOnlyASignalMakesAFollowerReportThatItWasStopped` and its neighbours. `TestAFrozenFollowerOutlastsRenamesAndARestartOfEveryGateway` uses real programs.

`TestReportsOutliveEveryPairOfGatewaysInTurn` wanted a whole status while two gateways were dead and still listed as up. That is the fifth bug above. It now wants the same counts,
a partial status until the roster knows, and a whole one then.

## Costs

- A status always asks every gateway. One that is frozen delays it by a second, and `--wait` until the leader finds it down.
- `--wait` waits ten minutes after three gateways, or all, start without saved followers. That includes an upgrade from the sixth release that stops them together.
- A follower that exits with an error, or whose `--exec` or rack is changed after a kill, fails releases for ten minutes.
- A gateway rewrites about 400 bytes for each follower that it keeps, every five seconds. A report has three more numbers, which older gateways drop.
