# A withdrawn release was loaded after the rollback

**Found by** a model, as an independent tester, in two ways.

**How it showed.** `release --back --wait` exited 0, and seconds later the model's server loaded the withdrawn commit. Either the reload script ran a step under `timeout`, or its follower had been killed and started again.

**Cause.** The follower stopped a reload by signalling one process group. `timeout` makes another, and a follower that is killed signals nothing.

**Fix.** Each reload runs under a keeper (`client/pull/keeper`), a second process of the binary that adopts the command's orphans. It stops all of them when its pipe from the follower closes, for whatever reason.
The next keeper waits for its lock on a file in the server's seat (`folder/seat.go`), which a restarted follower takes over.

What a command leaves when it ends by itself is not touched: [a first rule for failed ones](a-failed-reload-spoiled-the-next.md) did harm.

| Considered | Why not |
|---|---|
| A session, or a mark in the environment | `setsid` leaves the first, and servers that set their title overwrite the second |
| The follower adopts orphans itself | It could not tell a successful reload's server from a later reload's step, and is no help once it is killed |
| A process id in a file | It may be reused, or belong to another machine that shares the cache |

**Cost.** One more process during a reload. `--exec` needs `/proc`. A killed follower's reload no longer finishes. A descendant that runs as another user cannot be stopped, so later reloads wait for it, for up to half of their timeout.

**Left.** If the keeper itself gets SIGKILL, the reload counts as failed, and its processes run on. A request that a stopped command has already sent to a server is that server's to order.

**Tests.** `TestAWithdrawnReloadIsOverBeforeTheRollbackIsLoaded` in `test/e2e`, and those of `keeper`.
