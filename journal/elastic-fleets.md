# Releases for fleets that come and go

## The problem

A model that tried Granary as an RL engineer would killed one follower. Each `release --wait` then took 30 s and failed, for ten minutes. With a release every 1.2 s and a reload of 2 s, nine reloads began and none ended.

## A dead server

| Option | Result |
|---|---|
| Forget a follower that has missed one release | Not built. A server that is frozen or cut off looks the same and goes on serving the old model, so running `--wait` twice would turn a failure into a success |
| Leave such followers out of a share | Not built. With half the fleet cut off, `90%` would pass |
| `--min-ready`, with a share of all that are not gone | **Chosen.** Exit 0 always means what was asked for |
| Without it, still fail, but give 5 s to a follower that has had its 30 s | **Chosen.** The error names `--min-ready`. With no time at all, a wait just after the server was mended would fail |

A server that comes back on another machine under its old name may have a silent clone, which held up every wait. For a share, the clone now counts as one more follower that is not ready.

## Hearing at once

A report waited up to 100 ms for its delivery to the keepers, and the client asked every 100 ms to 1 s. Now a tag's finishing reports go at once, and the gateway holds the client's request until any gateway has stored one.
A large fleet always has such news, and each answer counts all followers. So the client still leaves 5 ms and a hundredth of the wait so far between two requests.
A follower's report still waits for the next beat of 50 ms, which keeps 2,500 servers from costing the leader more than one call for each gateway.

| Three followers on four busy cores, two runs of each | Before | After |
|---|---|---|
| From the last reload's end to the exit of `--wait`, median of 20 releases | 110 and 64 ms | 41 and 42 ms |
| The slowest of those in the second run, apart from the first | 139 ms | 58 ms |
| Reloads of 2 s that ended, of those begun, during nine releases 1.2 s apart | 0 of 9 | 5 of 6 |
| With one killed: the first `--wait`, the second, and one with `--min-ready 2` (one run) | | 30.5 s, 5.3 s, 0.3 s |

Each run's first wait took 3 s more, before and after. It came just after the cluster's start, when gateways say that followers may be missing. We have not timed a large fleet.

## Reloads

A tag's next release stopped a running reload, so that a command which hangs on a bad release would not hold up the one that mends it. Now only a withdrawal does, as on a branch.
The price is that a fix which goes forward waits for a hung command, up to `--exec-timeout`, unless `--back` comes first. We did not take the pull's rule of stopping every other one, since a stopped reload leaves an engine half loaded.

`--step` cannot be `GRANARY_STEP`: it names an attempt, and the manual's recipe makes it random. The hub reads the number from the commit's title, where Trainer and that recipe both put it.
