# `release --wait` ignored the followers of a repository that was made again

**Found by** a model, as an independent tester. It was [left open](gateways-misjudged-what-they-knew-of-followers.md) at first.

**How it showed.** A repository was deleted and made again. Its first `release --wait` exited 0 at once, while a frozen follower had the old model.

**Cause.** The hub keeps followers by the repository's id, but a follower asks for a name.

**Fix.** A follower of the name that has not reported to its present repository counts there as not begun (`rollout/namesakes.go`). Rows note the name that was asked for,
so this holds too if the earlier repository was renamed. Two objections had kept the bug open:

| Objection | Answer |
|---|---|
| The new repository's writers would see the old one's servers | They get only the number, and how long each has been silent |
| A follower that is stopped after the deletion has nowhere to say so, and would fail releases | The hub refuses that report as before, but applies it to the rows of the same user and process |

Making the status partial instead was considered. `--wait` would then have sat out the ten minutes and succeeded, where it fails for any other frozen follower.

**Cost.** A status goes over the followers twice. This fix caused three bugs: [a replaced server counted twice](wait-counted-a-replaced-server-twice.md),
[a former member failed every wait](a-former-member-failed-every-wait.md), and [a stranger failed a private first release](a-stranger-failed-a-private-first-release.md).

**Tests.** `TestFollowersOfANameCountForTheRepositoryThatHasIt` and `TestANewRepositoryWaitsForTheFollowersOfItsNameUnlessTheyWereStopped`.
