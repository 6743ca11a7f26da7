# Showing where a step's time went

## The problem

No command or page said how long a step took. The facts are scattered: ranks and followers each talk to any gateway, and the commit's own date is cut to the second.
They had to come together with no call to the leader for each bundle or server, and with nothing added to the step.

## Options

| Where the times lie | Verdict |
|---|---|
| In the catalog | They would outlast a restart. But 2,500 followers and 1,024 ranks would write rows at each step, in the group that binds first. Not built |
| In the followers' reports, which three gateways keep | Those keep a follower's latest report, and past pulls by user and name for an hour. They know nothing of pushes, nor when a pull ended. Not built |
| Each gateway keeps what it saw, and a reader asks all | A restart of one loses a share of every step, and each look moves all of a repository's events. Not built |
| **Each gateway copies the others' events, every second and before it answers** | One call a second for each pair of gateways. A restarted gateway gets everything back from any other |

Events never change, and each has its gateway's number, so copying needs no merging. A step is worked out from them when somebody asks.

- **No client's clock is used.** A rank says how long it has been at work, and a follower how long ago it finished. The gateway subtracts that from the cluster's time. The error is one way across the network.
- **The stock client sends no name for its upload.** Its commit is matched to the last preupload of the same user with the same least path. A cookie would have done too, but there are 22 already.
- **Idle reports are not kept.** At one a minute they would have pushed the steps out. So a follower counts if it had the last step, or finished anything in the last 10 minutes.
- **A server that joins cold does not count until it has had a commit.** Otherwise "all" would time first pulls in a fleet that churns.
- **The slowest stager is judged by offers that got a body,** also those that another stager won. Counting winners alone would charge a slow stager's wait to the one that rescued the bundle.

## Not done

- Whole bundles are not timed by stager, and a frozen stager, which takes no body, is not named.
- A squash ends the list, since that follows the branch's history.
- Nothing is saved on disk.
