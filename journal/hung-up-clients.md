# Changes whose client has hung up

A commit waited in a frozen gateway's socket, its client gave up and committed newer content elsewhere, and the gateway
woke and moved `main` back. Go's server ends a request's context only once a goroutine has read up to the close, which
lost the race with the proposal. In one run an abandoned request also made a private repository public.

## What was built

The gateway notes a catalog step, asks the kernel whether the peer has closed (`POLLRDHUP`, which sees past unread bytes
and under TLS), and proposes with that step. Whatever the client does after hanging up arrives at that step or later. So
the catalog refuses the command if one that arrived so late has run in the same scope, and the gateway looks again.
This is in `cluster.Do`, so it covers every route.

| Choice | Other options |
|---|---|
| Compare with when the other request **arrived** | "Refuse if the ref has moved" lets one of n waiting commits through in each round: n²/2 proposals |
| A scope for each repository, and one for everything else | By ref misses deletions and settings. By user misses a second account, and makes one account's repositories collide. One scope for all makes everyone collide |
| A request that is overtaken 3 times reserves the next turn, for 5 s at most | Without it a slow gateway can lose to new arrivals for ever. The timer affects only who waits |
| A refused command still counts as having run | Otherwise "create tag, hang up, delete tag: 404" could end with the tag |

## Counts

Late commits, on a local cluster. These are from throwaway scripts, on a machine shared with other work.

| Frozen | First release | Socket check alone | With the fence |
|---|---|---|---|
| The gateway, 0 to 2 ms after the request was sent | 353 of 400 | 2 of 400 | 0 of 400 |
| The leader, likewise | 215 of 400 | 0 of 400 | 0 of 400 |
| The gateway, beforehand; TLS; bodies up to 3 MiB; direct, and through HAProxy 2.6 in TCP mode with and without `abortonclose` | 137 of 150 | not run | 0 of 600 |
| HAProxy, beforehand; the same bodies | not run | not run | 0 of 300 |
| The gateway or HAProxy, beforehand; HTTP mode with `abortonclose` | not run | not run | 0 of 250 |
| The same without `abortonclose`, so that HAProxy hides the close | not run | not run | 249 of 250 |

The windows that only the fence closes are narrow, so `internal/cluster/fence_test.go` holds the proposal itself. It fails without the fence.

With 4, 16 and 64 clients committing to one branch as fast as they could, a commit took 1.32, 1.39 and 1.35 proposals, and none
failed. One client took 1.0. Requests that arrive at the very step that another noted cannot be told from later ones.

We expected a large body to lose the race through HAProxy, because the close follows the last byte separately. It did not in
these runs, but nothing rules it out.

## What cannot be done

- The close has not reached the gateway's kernel when it looks: the client's machine or network died, a proxy keeps the
  connection open, or the close is still on its way. The request then looks like a slow one from a live client.
- The proposal was already on its way, and the client's next step sends no command. The stock client sends none if the hub already has
  the same files. Closing that would put reads in the log.
- A change that was proposed before the hang-up may still take effect if nothing later touches its scope.

`parentCommit` closes the first of these for commits.

## Where the fence meets the leader's turns

Twelve pull requests of 5,000 files went to a repository that got 20 small commits a second. Ten failed after a minute, and
the small commits waited up to 5 s. Each large command was overtaken while it queued for its turn, and then queued again with
its reservation in force. A try that ran out of allowance also counted as having run, so it could overtake its own next try.

| Option | Why not, or why |
|---|---|
| Reserve before queueing | Bars the small commits for the whole wait |
| The leader renews `Connected` when the turn comes | It cannot see the client's connection |
| The leader keeps the turn for a second while the gateway looks again | Chosen. All twelve were made in 3 s, and the slowest small commit took 0.4 s (one run, shared machine) |

The entry also carries the hash of the client's token, which the same step checks. Checking after the body would have left
the wait for staging, which can be 20 minutes.
