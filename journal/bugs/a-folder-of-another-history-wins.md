# A control folder of another history won an election

**Found by** two testers, which are models.

**How it showed.** Four ways, each of which lost acknowledged commits while `status` said "Safe".

| Case | What happened |
|---|---|
| One folder of an earlier cluster is back at a power cut | Its log was the longest, so it led and overwrote the other four. |
| One folder that `--accept-loss` gave up is back at a power cut | It led, or nobody could catch up from it. |
| A restore is run on all five machines in one second | Five different catalogs had one log position, and were taken for copies. |
| A `bootstrap` file lies in one of three empty folders | The two folders that were behind went on, with no `--accept-loss`. |

**Cause.** Only a restore marked its history, by a jump in the term, and two restores could make the same jump. The roll call also believed
any node that said that the cluster was new.

**Fix.** A folder takes part only in an election of its own history, and a leader admits no other. Histories are told apart in two ways.

- A founding and an accepted loss jump in the term too. That shows from the first entry, and nodes of the fourth release understand it.
- Each report carries the catalog's gaps. Every founding, restore and roll call since version 2 has left one that ends at a random number, so
  two catalogs of which neither's gaps lead to the other's have forked. That needs nothing new on disk, and so holds for folders that earlier releases wrote.

The history whose last gap is the latest goes on if it has a quorum, and anything else waits. A cluster is new only if no member has a used log.

| Option | Verdict |
|---|---|
| A random id in the store | Rejected. Existing folders have none, and those are the ones that will come back. |
| Random low bits in a restore's term | Rejected. One restore would overwrite the others, which may be of other backups. |
| A founding term from the clock | Rejected. A restored cluster's terms run ahead of the clock. |
| The highest term is the current history | Replaced. After founding again it made four current folders wait for one of a cluster that had once been restored. |
| Any history with a quorum goes on | Rejected. Three folders that were given up would silently undo the commits since. |

A second tester broke the first version of this twice.

- After a loss that the fourth release accepted, a side that had committed only small files had issued no number. It looked merely behind, and got a vote.
  Every loss skips 2^14 node ids, so those count the losses, and folders with different counts are of different histories.
- A power cut while empty nodes caught up after `--accept-loss` left them with only old terms in their logs, and the hub waited for the operator. The term that
  they had from the leader counts too.

**What is left.** Nodes that still run the fourth release state no gaps, so among them only the terms count.

**Cost.** A folder from before a restore or an accepted loss used to be overwritten if the leader had trimmed its log. It now waits until the operator
moves it away. If a first election or the one after a restore is cut short before three folders have the catalog, going on needs `--accept-loss`.

**The tester's script** for `--accept-loss` holds elections until the term is above 1, which a new cluster's first term now is. It was also run with
the terms counted from the founding.

**Tests.** In `internal/control/consensus`: `TestRollCallAmongTwoHistories`, `TestAFoundingAndAnAcceptedLossLeaveTheOldTermsBehind`,
`TestAFolderThatWasGivenUpNeitherWinsNorIsOverwritten` and `TestALeaderRefusesAFolderOfAnotherCluster`. In `test/e2e`: `TestTwoRestoresAreNotTakenForOne`.
