# Releasing in one step

**The problem.** Moving a tag meant deleting and creating it, and lookups failed for 0.3 to 0.6 s. A follower polled every 2 s and then made a whole pull, so a rollback took as long as a release.
It filled its disk, and behind a trainer that squashed it finished no pull in 14 pushes.

## Choices

The rejected options were reasoned about, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Where does `--back` go? | To the commits that the tag already holds. The withdrawn one is dropped from them | A second list of releases: after A, B, C, back, D the tag would hold C and not A, so retention could take what a rollback needs |
| Repeats and races | The caller names the commit and serial that it saw, and a random request id. The last 16 answers are kept | Only the commit: a late request would pass after a rollback |
| Hearing of a move | A request is held for 10 s. Each gateway asks the leader every 50 ms, and held requests begin and end on that beat, so they share confirmations | A feed from the leader: it saves 25 ms on average, but needs its own handling of elections and of access |
| A quick switch | An ordinary pull that trusts the sizes and times which this process recorded | Keeping the folder locked since the preparation: it would block every other pull into a shared cache |
| Releases that come faster than a pull | Give up a pull once, then finish the next | Always giving up was built first. A slow server then keeps its old weights for ever |
| A reload that is still running | It is stopped only when the next release is ready | Stopping it when the tag moves: a script that restarts a server would leave it down for a whole pull |
| Which report counts for `--wait`? | One with the tag's present serial | One with its commit: just after a rollback, every server's last report but one has that |
| Reading after a squash | A signed pass for one token and file, given with its recipe | Leases in the catalog: 2,500 writes for each step. One pass for a repository: it would open files that the token never read |

## Figures

`bench switch --hosts 30 --files 2`, on tmpfs, one run of three rounds. The 2,500 followers were one process, and shared 4 cores with the whole cluster, on a machine that was busy with other work.
The checkpoint had 128 kB. Times count from the start of `granary release`.

| | Last follower has switched | `--wait` returns | CPU for each follower |
|---|---|---|---|
| Prepared release | 1.79, 2.15, 2.35 s | 2.14 to 2.53 s | 1.2 to 1.9 ms |
| Rollback | 1.65, 1.85, 1.91 s | 1.96 to 2.17 s | 1.3 ms |

So the goal of 2 s was missed in two releases of three. The followers' own 3 to 5 CPU seconds, which real servers would spend side by side, are about half of the time.
One follower with 400 MB on a disk switched in 0.09 s, for 7 ms of CPU. A `--local-dir` was not timed: it also deletes the old files before it prints its line.
While the 2,500 were idle the control nodes answered 62 calls a second in all. Polling made 1,250 requests a second of the gateways.

**A crowd.** 640 Go connections that each held a download for 3 s, against `deploy/haproxy.cfg` with `MAXCONN` 400, stand for 2,500 stock clients with 64 each against 100,000.
All of ten stock pushes succeeded, in 0.8 to 2.2 s, so downloads are not queued. But 1,932 of their 2,560 requests got 503.
A release's status and a follower's request would have been refused with the downloads, so the first now counts as a push, and the second is refused only with lookups.

Real clients did not outlast that. Ten of them downloaded 160 MiB in 80 ranges over one slow link, with `MAXCONN` 400, and four failed, since each gives a range six tries.
A larger default would need 900,000 open files. Now each refusal of a range raises its limit by 1% of `MAXCONN`, and all ten finished, although 1,749 requests got 503.
None of about 25 commits was refused in either case. Each is one run.
