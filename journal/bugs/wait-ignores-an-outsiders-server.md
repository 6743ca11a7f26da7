# `release --wait` ignores an outsider's server

**Open.** A model found it as an independent tester. It is the price of [an earlier fix](wait-failed-a-sound-release.md).

**How it shows.** A server follows a public model with the token of a user who has no role in it, and freezes. If the tag has a member's follower too, `--wait` lists that server apart and exits 0.

**Cause.** Outsiders decide no release, since any reader could otherwise fail the owner's.

**Why it stays.** A stranger's laptop that has gone to sleep sends the same requests, with the same rights, as that server. Any rule that waits for one waits for the other. These were thought through, and none was built:

| Rule | What a stranger could do |
|---|---|
| Wait for outsiders, except those that have failed | Fail each release by freezing a follower, or hold it to its timeout with a slow link |
| Wait for them briefly, and then succeed | Delay each release, and the frozen server is still missed |
| Count an outsider for good once it has been the only follower | The same as the first, by following before the owner's servers do |

Only the owner knows whose servers they are, and says so by giving their user a role.

**Test.** `test/known/releases/wait_ignores_an_outsiders_server.py`.
