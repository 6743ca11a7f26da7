# Gateways misjudged what they knew of followers

**Found by** a model, as an independent tester of [the new `release --wait`](wait-succeeded-while-a-server-lacked-the-release.md). Only the first was released.

| How it showed | Cause | Fix |
|---|---|---|
| `--wait` exited 0 without a frozen follower. That had started while one gateway was away, and the other had died since | Any absence of under a minute was trusted | A restarted gateway is sure once every other has given it its rows, except those that stayed down through a short absence |
| After six gateways joined at once, `--wait` waited ten minutes | Each counted the other new ones as having lost reports, and asked only once | New ones count neither way, and one that is unsure asks again every five seconds |
| One member's stopped follower failed a fleet of outsiders for a day | A follower that was gone still set outsiders apart | Outsiders decide if all others are gone, and those are still shown |
| `granary remove` did not end the wait for a dead gateway (by reading) | It was never forgotten | It is, unless this process has seen it up |

A restarted gateway can now be unsure for longer. So it goes on saving its rows meanwhile, under the header that it restored.

**Cost.** If the gateways restart and one does not return, `--wait` can wait for ten minutes, or until that one is removed. A gateway that is unsure fetches its rows again and again.
If all of a tag's own servers are gone, a stranger's follower decides the release.

**Left.** A follower is still missed if it started during a gateway's absence, is frozen, and the only gateway that heard it comes back without its folder.

The followers of a repository that was deleted and made again were left too, and [fixed later](wait-ignored-followers-of-a-new-repository.md).

**Tests.** The simulated world of `rollout/wait_test.go` had restarted gateways only all together. Now they also leave one by one and join, and the main property fails for 13 of its 40 seeds without the first fix.
`TestOutsidersDecideOnlyIfATagHasNoOtherFollowers` asked for the third cause, and now asks for the opposite.
