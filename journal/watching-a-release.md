# Where a release's progress is kept

The operator must see how far 2,500 servers have come, and which are late. That is 500 reports a second, none of which is worth a step of the catalog.

| Option | Why it lost |
|---|---|
| Add it to the tracker's announces | A pull with `--no-peers`, with only small files or with a full disk never announces. A swarm is a set of parts, and one pull may join two. The tracker forgets a server when it leaves |
| One gateway for each release, as for a swarm | Servers that have finished and exited cannot report again, so that gateway's death would turn 2,400 finished into 0 |
| Keep each report where it arrived, and ask every gateway for the status | The same loss, for a share of the servers. Behind a load balancer every gateway soon has an old row for every server |
| Send them to the leader in heartbeats | An election loses them, and clients' input would reach the control nodes' memory |
| **Every gateway holds all, and exchanges changes with the first by name** | Chosen. It needs no handover, and a status asks nobody |

Only the last was built. One second of a release to 2,500 servers, with a status in it, costs a gateway 4.5 ms of CPU beside the 500 requests themselves, and 109 kB
go to each other gateway (`go test ./internal/gateway/rollout -bench .`, one run on a busy AMD EPYC). The first gateway's share grows with the number of gateways:
at 128 it would send 14 MB a second during a release. With the requests, 2,500 scripted reporters took 0.28 cores of four real gateways together, in one run of 20 s.

A report cannot be checked, so rows are kept by user. Whoever invents servers spoils only that user's own counts, and is the first to lose rows.
Whole commits are dropped, because half of one would show counts that look true and are not.

A follower that is dead when a release begins never reports on it, yet it is the straggler that matters most. So idle followers report once a minute,
and one whose latest commit is not its revision's latest is shown as not begun.

## Stopped followers and rollbacks

At first a follower's last report said that it no longer followed, so that the next release would not wait for it. That was wrong: its model's server
goes on with the old weights, and the release read "2 of 2 finished". It now says that it has stopped, and is named as not begun. Gateways read the earlier
program's last report in the same way. A follower's last report is kept for a day and not an hour, because an outage overnight should still show. The price is that a
server which was retired, or restarted with other flags, is named for that day. A command to forget one would need state that outlives the gateways.

After a rollback, each server's old "finished" for the same commit was counted again, beside its "not begun". In a revision's current commit only a server's
latest pull now counts.

## A fleet that is wholly stopped

The revision's current commit was taken from the latest report, so with no follower running, a moved tag still read "3 of 3 finished". The status now asks the catalog
for each followed revision, at most 100 for each user, through the cache that the followers' own polls use. Reports decide only where the catalog has no such revision,
as between deleting a tag and making it again. A release also stays listed past its hour while a follower lacks it, or a fleet that stopped overnight would show nothing.

## Ten times the servers

With every gateway holding all reports, the status ended at 16,000, and on 64 gateways 10,000 servers cost the relay 26 MB/s. Now three gateways keep each server's reports, so a
report is sent three times however many gateways there are. A status asks each for the counts and stragglers of the servers for which it comes first. The price is a call
to every gateway for each status, and that three gateways lost together lose some reports.

At first a restarted gateway only waited for the others to notice it. It could then show a whole status while it held nothing, and a test that restarted two in turn never
saw its counts again. It now fetches its rows when it starts.

Polls, followers' reports and idle announces share one confirmation in each beat. With 600 followers on six gateways, `bench throng` counted 121 calls a second to the leader, which is
20 for each gateway. None lacked peers or was missing from the status, and the last heard of a release after 0.16 s. That is one run on four busy cores.
With 25,000 in four sites on eight gateways, again none lacked peers or was missing, no request failed, and the leader got 154 calls a second. Those four cores were then the limit: the last heard after 4.6 s.

On a quiet machine with 32 cores, `bench throng --followers 2500 --size 8MB` had the last follower begin 0.15 s after the tag was asked to move, against a goal of 0.2 s.
With 64 gateways in place of two it took **0.33 s**, and the idle leader got 1,296 calls a second, which is still 20 for each. Both are the worse of two releases in one run.
